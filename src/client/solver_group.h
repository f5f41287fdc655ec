#pragma once

#include <span>
#include <vector>

#include "client/failure.h"

namespace quorra::client {

// The MPI ranks of one run, reached through the callbacks of a quorra_group. Every method but the
// accessors is collective, and throws Failure if a callback fails.
class SolverGroup {
 public:
  // What agree() found: the range of the ranks' `call` arguments, and of the other two.
  struct Agreement {
    int64_t lowest_call;
    int64_t highest_call;
    bool ready;  // on every rank
    bool news;   // on any rank
  };

  // Takes over the callbacks' context. Null means a run of one rank.
  explicit SolverGroup(const quorra_group* callbacks);
  SolverGroup(const SolverGroup&) = delete;
  ~SolverGroup();

  // Throws UserError if the callbacks are incomplete.
  void check();
  int rank() const { return callbacks_.rank; }
  int size() const { return callbacks_.size; }

  // One reduction over the ranks. Each of the solver's calls begins with it, so ranks that have
  // strayed into different calls still meet, and can tell by `call`. Throws SharedFailure if any
  // rank has a failure or has withdrawn.
  Agreement agree(const std::optional<Failure>& failure, int64_t call = 0, bool ready = true,
                  bool news = false);
  // Makes the other ranks' next agree() throw. Gives up on them after a few seconds, because they
  // may be waiting for this rank in a collective of the solver's. It allocates nothing. An
  // agreement must come between any large allocation and the next exchange, so that a rank which
  // fails alone can say so here.
  void withdraw(bool has_failed);

  // Gives every rank the first's `value`.
  template <class T>
  void broadcast(T& value) {
    if (size() == 1) return;
    Bytes bytes = rank() == 0 ? encode(value) : Bytes();
    broadcast_bytes(bytes);
    if (rank() != 0) value = decode<T>(bytes);
  }

  // Gives the first rank every rank's `value`, copied as bytes. The others get nothing.
  template <class T>
  std::vector<T> gather(const T& value) {
    static_assert(std::is_trivially_copyable_v<T> && sizeof(T) % 4 == 0);
    std::vector<T> all(rank() == 0 ? size() : 0, value);
    std::vector<quorra_extent> out(size()), in(size());
    if (rank() != 0) out[0].size = sizeof(T);
    for (size_t from = 1; from < all.size(); ++from) in[from] = {from * sizeof(T), sizeof(T)};
    exchange(&value, out, all.data(), in);
    return all;
  }

  void exchange(const void* out, std::span<const quorra_extent> out_extents, void* in,
                std::span<const quorra_extent> in_extents);

 private:
  struct Reduction;
  bool reduce(Reduction& reduction, double timeout_s);
  void broadcast_bytes(Bytes& bytes);
  void copy_from(int root, void* data, size_t size);

  quorra_group callbacks_;
  bool is_broken_ = false;  // some rank will join no more collectives
};

}  // namespace quorra::client
