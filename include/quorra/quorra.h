/* The solver's interface to Quorra. docs/reference/api.md is the guide; quorra_mpi.h adds MPI.
 *
 *   quorra_attach -> quorra_send_* for every step of every field -> quorra_finish -> quorra_detach
 *
 * A call marked "collective" is made by every rank of the run, and returns the same status and
 * message on all of them. After any status but QUORRA_OK the attempt is over, and further calls
 * repeat that status without communicating. A handle belongs to one thread at a time; different
 * handles are independent. The library never exits, throws or touches a signal handler.
 *
 * An attempt belongs to the process that attached. In a forked child, an inherited handle holds no
 * connection: send and finish return QUORRA_BAD_INPUT, abandon and detach do nothing, and the
 * parent's attempt goes on. The child may attach a run of its own.
 */
#ifndef QUORRA_QUORRA_H
#define QUORRA_QUORRA_H

#include <stddef.h>
#include <stdint.h>

/* The release that this header belongs to. Every other part of Quorra takes its version from here.
 */
#define QUORRA_VERSION_MAJOR 0
#define QUORRA_VERSION_MINOR 7
#define QUORRA_VERSION_PATCH 0

#define QUORRA_QUOTE_(text) #text
#define QUORRA_DOTTED_(x, y, z) QUORRA_QUOTE_(x) "." QUORRA_QUOTE_(y) "." QUORRA_QUOTE_(z)
/* QUORRA_VERSION_MAJOR, QUORRA_VERSION_MINOR and QUORRA_VERSION_PATCH as text, such as "1.2.3". */
#define QUORRA_VERSION \
  QUORRA_DOTTED_(QUORRA_VERSION_MAJOR, QUORRA_VERSION_MINOR, QUORRA_VERSION_PATCH)

#define QUORRA_API __attribute__((visibility("default")))

#ifdef __cplusplus
extern "C" {
#endif

/* How a call ended. After a failure, quorra_error has the message. */
typedef enum quorra_status {
  QUORRA_OK = 0,
  QUORRA_BAD_INPUT = 1, /* a mistake in the calls or the values; the attempt will never count */
  QUORRA_REFUSED = 2,   /* the study refused or gave up this attempt; it will never count */
  QUORRA_ABANDONED = 3, /* a rank of the run gave the attempt up; it will never count */
  QUORRA_UNKNOWN = 4,   /* the wait for the study ended unanswered; the manifest has the answer */
  QUORRA_FAILED = 5     /* out of memory, or a collective failed; perhaps on this rank alone */
} quorra_status;

/* One rank's handle on one attempt at a run. */
typedef struct quorra_run quorra_run;

/* The part of a buffer that goes to, or comes from, one rank. In bytes. */
typedef struct quorra_extent {
  size_t offset;
  size_t size;
} quorra_extent;

/* The ranks of one run: MPI processes, threads or anything else. The callbacks are collective,
 * return 0 on success, and are called only from the thread that is inside a Quorra call, and only
 * if size > 1. `minimum` and `broadcast` may wait for hours, so they should sleep, not spin. */
typedef struct quorra_group {
  int rank;
  int size;
  void* context;
  /* Replaces each of at most 8 values by its minimum over the ranks. If timeout_s >= 0, it gives
   * up and fails after that long; this rank then makes no other call but `release`. */
  int (*minimum)(void* context, int64_t* values, size_t count, double timeout_s);
  int (*broadcast)(void* context, void* bytes, size_t size, int root);
  /* Like MPI_Alltoallv, with one extent for each rank. All sizes and offsets are multiples of 4. */
  int (*exchange)(void* context, const void* out, const quorra_extent* out_extents, void* in,
                  const quorra_extent* in_extents);
  /* Optional. Called once, when Quorra is done with `context`, even if quorra_attach fails. */
  void (*release)(void* context);
} quorra_group;

/* Start from QUORRA_OPTIONS_INIT, which leaves everything to the environment. The first rank's
 * options hold for the whole run, but each rank gives its own centres. */
typedef struct quorra_options {
  size_t struct_size;
  /* The study's directory. NULL: $QUORRA_DIR. */
  const char* dir;
  /* The run's id. Negative: $QUORRA_RUN. */
  int64_t run;
  /* The token that a launcher was granted for this solver. 0: $QUORRA_CLAIM, if the run is
   * $QUORRA_RUN; otherwise none. */
  uint32_t claim;
  /* How long to wait for a study that does not answer at all. 0: $QUORRA_PATIENCE_S, or an hour. */
  double patience_s;
  /* The most that one rank may keep for resending. 0: $QUORRA_MEMORY_MB, or the study's
   * runs.client_memory. The rest is spilled to a local disk, for which sends may wait. */
  uint64_t memory_bytes;
  /* Optional. Polled during long waits; a nonzero result ends the wait with QUORRA_UNKNOWN.
   * It has no gain to measure, and is off because only the solver knows when to give up. Set it if
   * the solver catches signals. See journal/plain-options.md. */
  int (*interrupted)(void* context);
  void* interrupted_context;
  /* Optional, and advised. Where this rank's cells are: `axes` coordinates, 1 to 3, for each of
   * `cell_ids` in turn, x first. The attempt is refused if the same ids lie elsewhere in the
   * study's [mesh], or in another run that gave its centres. Those of ghost cells are never looked
   * at. In a trial, this kept out all 13 misnumbered runs of 80, and 8 million centres took 0.5 to
   * 0.6 s. It is off only because Quorra cannot know them: give them whenever the solver does.
   * See journal/mesh-fingerprint.md. */
  const double* centres;
  size_t axes;
  /* How many threads may code a step of a field that has an absolute_error, counting the caller's.
   * 0: $QUORRA_THREADS, or 1. It is off because only the solver knows which cores are idle during a
   * send. Set it if one process sends millions of values a second. See
   * journal/coding-in-the-solver.md. */
  uint32_t threads;
} quorra_options;

/* The defaults: `quorra_options options = QUORRA_OPTIONS_INIT;` */
#define QUORRA_OPTIONS_INIT \
  { sizeof(quorra_options), NULL, -1, 0, 0.0, 0, NULL, NULL, NULL, 0, 0 }

/* Collective. Begins an attempt, waiting for as long as the study asks new runs to wait.
 *
 * `cell_ids` gives the global id, from 0, of each value that this rank will send, in any order.
 * Over all ranks, every cell must appear exactly once; or at most once, if the fields say what
 * holds `outside` a run's footprint. A negative id marks a ghost cell, whose values are never
 * looked at. `count` may be 0. Nothing that is passed need outlive the call.
 * `options` may be NULL; so may `group`, for a run of one rank. On failure, *run is NULL. */
QUORRA_API quorra_status quorra_attach(const quorra_options* options, const quorra_group* group,
                                       const int64_t* cell_ids, size_t count, quorra_run** run);

/* Collective. For a study with [places], such as a wall's faces or the mesh's nodes: gives this
 * rank's ids on one of them, with the same rules as quorra_attach and its options. Call it before
 * sending a field on that place. A run of one rank need not, if its values are in the order of
 * their ids. `centres` may be NULL, with `axes` 0. */
QUORRA_API quorra_status quorra_attach_place(quorra_run* run, const char* place,
                                             const int64_t* cell_ids, size_t count,
                                             const double* centres, size_t axes);

/* Collective. Says how many cells of a place the run has, over all ranks and without ghost cells.
 * The run is refused if it has attached another number, so take `cells` from the solver's mesh, and
 * not from the ids. NULL is the study's own place. Call it before sending or resuming.
 * A run that leaves cells out must call it if any rank has none, or if its group is smaller than
 * its MPI job. A run that reaches nothing declares 0. See docs/guide/fields.md. */
QUORRA_API quorra_status quorra_declare_footprint(quorra_run* run, const char* place,
                                                  int64_t cells);

/* Collective. Copies one step of one field, ordered like its place's `cell_ids`, and returns
 * without waiting for any server (but see memory_bytes). Each field's steps go 0, 1, 2, ...; fields
 * may interleave in any way. Values must be finite, unless the field says what NaN stands for.
 * Either type suits a field of either precision. Success does not mean that the run counts. */
QUORRA_API quorra_status quorra_send_f64(quorra_run* run, const char* field, int64_t step,
                                         const double* values, size_t count);
/* quorra_send_f64, for floats. */
QUORRA_API quorra_status quorra_send_f32(quorra_run* run, const char* field, int64_t step,
                                         const float* values, size_t count);

/* Collective. Like quorra_send_f64, but as often as the solver likes: `time` is in the units of the
 * field's [time], and later than that of its last send. Derived fields see every send. If the field
 * itself is kept, each of its steps is interpolated linearly between the sends on either side.
 * Within a run, a field is sent either by step or by time. */
QUORRA_API quorra_status quorra_send_at_f64(quorra_run* run, const char* field, double time,
                                            const double* values, size_t count);
/* quorra_send_at_f64, for floats. */
QUORRA_API quorra_status quorra_send_at_f32(quorra_run* run, const char* field, double time,
                                            const float* values, size_t count);

/* Collective, in place of a send. For a binding that finds this rank's values unfit to pass on: all
 * ranks get QUORRA_BAD_INPUT, and `reason`, which should read well after "run 7 was refused: ". */
QUORRA_API quorra_status quorra_refuse_send(quorra_run* run, const char* reason);

/* Collective. Call it with each of the solver's own checkpoints, so that a later attempt can go on
 * from there. `checkpoint` is the solver's number for it, from 0, which must never fall. It returns
 * once all that the run has sent is on disk. The last three saves are kept.
 * `folder` is this run's alone, and all ranks must reach it. NULL: the one that this attempt has
 * used before, or else $QUORRA_RESTART_DIR. See docs/guide/long-runs.md. */
QUORRA_API quorra_status quorra_save(quorra_run* run, int64_t checkpoint, const char* folder);

/* For quorra_resume: whichever checkpoint was saved last, if any was. */
#define QUORRA_NEWEST (-1)

/* Collective. Takes up what an earlier attempt saved, as if this one had sent it. Call it before
 * any send, and after attaching the same ids on every rank and place. `*found`, unless NULL,
 * becomes the checkpoint from which the solver must go on; or -1, if QUORRA_NEWEST found none.
 * If it found one, load that, and call this again with the number in what was loaded. Otherwise a
 * first time step that is longer than before may be taken for sends that are missing.
 * QUORRA_BAD_INPUT if the save is missing or damaged, or is of another run, study or model. */
QUORRA_API quorra_status quorra_resume(quorra_run* run, int64_t checkpoint, const char* folder,
                                       int64_t* found);

/* Collective. Says where a run that may be shorter than the study ends: `last` is the field's last
 * step or, if that is sent by time, the time that only its last send reaches. Call it before that
 * send, and again if the end moves. Never move it to where a job merely has to stop. One field
 * speaks for all whose times or steps can be compared with its own, and that go no further. */
QUORRA_API quorra_status quorra_ends_at(quorra_run* run, const char* field, double last);

/* Collective. Says that the run has ended well, and waits for the acknowledgment. Call it after the
 * last step or time of every field; or where quorra_ends_at said, if the fields have `after_end`.
 * QUORRA_OK: every cell reflects this run exactly once, from now on. */
QUORRA_API quorra_status quorra_finish(quorra_run* run);

/* Gives the attempt up, leaving no trace, and tells the launcher why. Any one rank may call it; the
 * others get QUORRA_ABANDONED from their next call. Waits a few seconds at most. Does nothing if
 * the attempt is already over.
 *
 * If a signal handler or an exit calls this, or quorra_detach, while another call is under way, it
 * returns at once, and the handle is not freed. That call then fails, and stops waiting for the
 * study. A quorra_finish gives QUORRA_UNKNOWN, or QUORRA_OK if it hears first that the run counts.
 *
 * In a signal handler, neither call frees anything or uses MPI. The other ranks then hear of it
 * from the study, or at this rank's next call. */
QUORRA_API void quorra_abandon(quorra_run* run, const char* reason);

/* Frees the handle, which may be NULL, first abandoning the attempt unless it is over. */
QUORRA_API void quorra_detach(quorra_run* run);

/* QUORRA_BAD_INPUT if other users could change the study's directory, so that nothing in it should
 * be believed. For programs that read it themselves: quorra_attach makes the same check.
 * If the file `secret` is lost or damaged, it is written again from its spare. */
QUORRA_API quorra_status quorra_check_directory(const char* dir);

/* The same check, but it never writes. For one that is repeated while the study may be deleted. */
QUORRA_API quorra_status quorra_recheck_directory(const char* dir);

/* Sets `*is_copy` to 1 if the study's directory looks like a copy or a snapshot, and otherwise to
 * 0. A copy lists its original's servers, which must not be taken for its own. QUORRA_BAD_INPUT if
 * that cannot be told. */
QUORRA_API quorra_status quorra_directory_is_copy(const char* dir, int* is_copy);

/* QUORRA_BAD_INPUT if the place has a mesh, and these are not its cells: `axes` coordinates for
 * each of its `count` ids, in order. For a run that has its fields from several files: attaching
 * makes the same check, but of one set of centres. */
QUORRA_API quorra_status quorra_check_centres(const char* dir, const char* place,
                                              const double* centres, size_t count, size_t axes);

/* For `quorra feed`: works out a formula that the `quorra` program has encoded, for `count` cells.
 * `inputs` has `count` values for each of the formula's names in turn. */
QUORRA_API quorra_status quorra_evaluate(const void* formula, size_t formula_bytes,
                                         const double* inputs, size_t count, double* results);

/* For Python's `run.parameters`: those of the run that the options name. Each has its name, its
 * type
 * ("whole", "real" or "text") and its value as text, and a zero byte follows each of those. `*text`
 * is valid until this thread's next call. Not collective. It waits for the study as attaching does.
 */
QUORRA_API quorra_status quorra_get_parameters(const quorra_options* options, const char** text,
                                               size_t* bytes);

/* Explains this thread's last failed call. Valid until its next one. */
QUORRA_API const char* quorra_error(void);

/* The QUORRA_VERSION of the library that is loaded, which may be newer than this header's. */
QUORRA_API const char* quorra_version(void);

/* The study's directory, as an absolute path. Valid until quorra_detach. */
QUORRA_API const char* quorra_directory(const quorra_run* run);
/* The `patience_s` that holds for this run. */
QUORRA_API double quorra_patience(const quorra_run* run);
/* The run's id, from 0. */
QUORRA_API int64_t quorra_run_id(const quorra_run* run);
/* Which attempt at the run this is: 1, 2, ... */
QUORRA_API int64_t quorra_attempt(const quorra_run* run);
/* The epoch in which the run was counted; 0 until quorra_finish has succeeded. */
QUORRA_API int64_t quorra_epoch(const quorra_run* run);
/* 1 if the run needs more than memory_bytes, so that its sends may wait, and poll `interrupted`. */
QUORRA_API int quorra_sends_may_wait(const quorra_run* run);
/* How many cells the study's own place has, over all ranks. */
QUORRA_API int64_t quorra_cell_count(const quorra_run* run);
/* How many steps of each field a run must send; if the fields differ, the most. */
QUORRA_API int64_t quorra_step_count(const quorra_run* run);
/* The fields that a run must send, from index 0; NULL beyond the last. Derived fields are not among
 * them. Valid until quorra_detach. */
QUORRA_API const char* quorra_field_name(const quorra_run* run, size_t index);
/* How many steps of that field a run must send. This and the next three give 0, or NULL, for a name
 * that is not one of those. */
QUORRA_API int64_t quorra_field_steps(const quorra_run* run, const char* field);
/* How many values each of its steps has, over all ranks. */
QUORRA_API int64_t quorra_field_cells(const quorra_run* run, const char* field);
/* The name of its place, which is "mesh" for the study's own. Valid until quorra_detach. */
QUORRA_API const char* quorra_field_place(const quorra_run* run, const char* field);
/* 1 if the study says what NaN stands for in it, so that NaN may be sent. */
QUORRA_API int quorra_field_takes_nan(const quorra_run* run, const char* field);
/* Like the next, but in the units of the field's [time], which quorra_send_at_f64 takes. */
QUORRA_API quorra_status quorra_step_times(const quorra_run* run, const char* field, double* times,
                                           size_t* count);
/* Gives the times at which the maps show a field's steps: in seconds, or as the study's file has
 * them if their units are not known. `seconds` needs room for quorra_field_steps values. `*count`
 * becomes that many, or 0 if the field has no times. Not collective: it reads the study's
 * directory, and a failure does not end the attempt. */
QUORRA_API quorra_status quorra_field_times(const quorra_run* run, const char* field,
                                            double* seconds, size_t* count);
/* Gives the study's own `steps`, which none of its fields need have, and the time of the last, or
 * NaN if it has no [time]. Otherwise like quorra_field_times. */
QUORRA_API quorra_status quorra_study_end(const quorra_run* run, int64_t* steps, double* seconds);
/* Tells the times at which this run sends a field's steps, in the units of quorra_field_times. A
 * solver that chooses its steps by those should call it, since the study's times can be edited.
 * quorra_finish then refuses the run if another that is live or counted declared other times.
 * `count` must be quorra_field_steps. Collective; the first rank's times are taken. */
QUORRA_API quorra_status quorra_declare_times(quorra_run* run, const char* field,
                                              const double* seconds, size_t count);
/* For a run that gives no centres, but turns its values to follow the study's mesh, which can be
 * edited. `order` says in any words how it has arranged `what`. quorra_finish then refuses the run
 * if another that is live or counted used other words for the same `what`. Collective; the first
 * rank's words are taken. */
QUORRA_API quorra_status quorra_declare_order(quorra_run* run, const char* what, const char* order);
/* In place of quorra_ends_at, for a program that sends another's results, and has proof only after
 * its last send that they were not cut short, as `quorra feed --ended` has. Collective. */
QUORRA_API quorra_status quorra_declare_ended(quorra_run* run);
/* For the binding of an interpreted language: this rank has loaded the user's code in `file`, an
 * absolute path. quorra_save and quorra_finish then refuse a run of Quorra's launcher if that file
 * has been edited since the study began. Not collective. */
QUORRA_API quorra_status quorra_declare_module(quorra_run* run, const char* file);

#ifdef __cplusplus
}
#endif

#endif
