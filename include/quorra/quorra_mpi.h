/* Quorra for MPI solvers, in C or C++. This header is compiled with the solver's own MPI, so that
 * libquorra suits every MPI. Only the calling thread uses MPI, so any thread level will do. */
#ifndef QUORRA_QUORRA_MPI_H
#define QUORRA_QUORRA_MPI_H

#include <limits.h>
#include <mpi.h>
#include <quorra/quorra.h>
#include <stdlib.h>
#include <string.h>
#include <sys/select.h>

typedef struct quorra_mpi_context {
  MPI_Comm comm;
  int size;
  int timed_out; /* MPI may still write to `reduced` */
  int64_t reduced[8];
  int* words; /* the four arrays of MPI_Alltoallv */
} quorra_mpi_context;

/* MPI_Wait spins. This naps for a fiftieth of the time waited so far, up to 5 ms. */
static inline int quorra_mpi_wait(MPI_Request* request, double timeout_s) {
  const double start = MPI_Wtime();
  for (;;) {
    int done = 0;
    double waited;
    if (MPI_Test(request, &done, MPI_STATUS_IGNORE) != MPI_SUCCESS) return 1;
    if (done) return 0;
    waited = MPI_Wtime() - start;
    if (timeout_s >= 0 && waited > timeout_s) return 1;
    if (waited > 1e-3) {
      struct timeval nap = {0, 5000};
      if (waited < 0.25) nap.tv_usec = (long)(waited * 2e4);
      select(0, NULL, NULL, NULL, &nap);
    }
  }
}

static inline int quorra_mpi_minimum(void* context, int64_t* values, size_t count,
                                     double timeout_s) {
  quorra_mpi_context* mpi = (quorra_mpi_context*)context;
  MPI_Request request;
  int finalized;
  MPI_Finalized(&finalized); /* a destructor may abandon the attempt that late */
  if (finalized) return 1;
  memcpy(mpi->reduced, values, count * sizeof *values);
  if (MPI_Iallreduce(MPI_IN_PLACE, mpi->reduced, (int)count, MPI_INT64_T, MPI_MIN, mpi->comm,
                     &request) != MPI_SUCCESS) {
    return 1;
  }
  mpi->timed_out = quorra_mpi_wait(&request, timeout_s);
  memcpy(values, mpi->reduced, count * sizeof *values);
  return mpi->timed_out;
}

static inline int quorra_mpi_broadcast(void* context, void* bytes, size_t size, int root) {
  quorra_mpi_context* mpi = (quorra_mpi_context*)context;
  MPI_Request request;
  return MPI_Ibcast(bytes, (int)size, MPI_BYTE, root, mpi->comm, &request) != MPI_SUCCESS ||
         quorra_mpi_wait(&request, -1);
}

static inline int quorra_mpi_count_words(const quorra_extent* extents, int size, int* words) {
  int rank;
  for (rank = 0; rank < size; ++rank) {
    if ((extents[rank].offset + extents[rank].size) / 4 > INT_MAX) return 1;
    words[rank] = (int)(extents[rank].size / 4);
    words[size + rank] = (int)(extents[rank].offset / 4);
  }
  return 0;
}

static inline int quorra_mpi_exchange(void* context, const void* out,
                                      const quorra_extent* out_extents, void* in,
                                      const quorra_extent* in_extents) {
  quorra_mpi_context* mpi = (quorra_mpi_context*)context;
  int* out_words = mpi->words;
  int* in_words = mpi->words + 2 * mpi->size;
  return quorra_mpi_count_words(out_extents, mpi->size, out_words) ||
         quorra_mpi_count_words(in_extents, mpi->size, in_words) ||
         MPI_Alltoallv(out, out_words, out_words + mpi->size, MPI_UINT32_T, in, in_words,
                       in_words + mpi->size, MPI_UINT32_T, mpi->comm) != MPI_SUCCESS;
}

static inline void quorra_mpi_release(void* context) {
  quorra_mpi_context* mpi = (quorra_mpi_context*)context;
  int finalized;
  if (mpi->timed_out) return;
  MPI_Finalized(&finalized);
  if (!finalized) MPI_Comm_free(&mpi->comm);
  free(mpi);
}

/* Collective. The group of the ranks of `comm`, for one call of quorra_attach. It talks on a
 * duplicate of `comm`, so that its messages never meet the solver's. */
static inline quorra_group quorra_mpi_group(MPI_Comm comm) {
  quorra_group group = {0, 0, NULL, NULL, NULL, NULL, NULL}; /* which quorra_attach rejects */
  quorra_mpi_context* mpi;
  MPI_Comm_rank(comm, &group.rank);
  MPI_Comm_size(comm, &group.size);
  mpi = (quorra_mpi_context*)calloc(1, sizeof *mpi + 4 * (size_t)group.size * sizeof(int));
  if (!mpi || MPI_Comm_dup(comm, &mpi->comm) != MPI_SUCCESS) {
    free(mpi);
    return group;
  }
  mpi->size = group.size;
  mpi->words = (int*)(mpi + 1);
  group.context = mpi;
  group.minimum = quorra_mpi_minimum;
  group.broadcast = quorra_mpi_broadcast;
  group.exchange = quorra_mpi_exchange;
  group.release = quorra_mpi_release;
  return group;
}

/* quorra_attach, for the ranks of `comm`. */
static inline quorra_status quorra_attach_mpi(const quorra_options* options, MPI_Comm comm,
                                              const int64_t* cell_ids, size_t count,
                                              quorra_run** run) {
  const quorra_group group = quorra_mpi_group(comm);
  return quorra_attach(options, &group, cell_ids, count, run);
}

#endif
