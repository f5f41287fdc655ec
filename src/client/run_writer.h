#pragma once

#include <unistd.h>

#include "client/shuffle.h"
#include "client/slab_store.h"
#include "client/step_order.h"
#include "client/waiter.h"

namespace quorra::client {

// One MPI rank's part in one attempt: what quorra.h promises, with the same contracts. A method
// that returns a Failure has ended the attempt, and freed its thread and memory.
class RunWriter {
 public:
  using Result = std::optional<Failure>;

  RunWriter(const quorra_options* options, const quorra_group* group)
      : options_(complete_options(options)), group_(group) {}

  Result attach(const int64_t* cell_ids, size_t count);
  template <class Value>
  Result send(const char* field, int64_t step, const Value* values, size_t count);
  Result refuse_send(std::string_view reason);
  Result finish();
  void abandon(std::string_view reason);

  // This is a forked child's copy. Its calls do nothing, and it must never be destroyed: its thread
  // and its group are the parent's.
  bool inherited() const { return getpid() != process_; }
  // Negative until it is known.
  int64_t run() const { return run_; }
  uint32_t attempt() const { return attempt_; }
  Epoch epoch() const { return epoch_; }
  const study::Layout& layout() const { return config_.layout; }

 private:
  using Clock = std::chrono::steady_clock;

  bool first() const { return group_.rank() == 0; }
  bool sends() const { return blocks_->of(group_.rank()) != study::ShardRange{}; }

  template <class Call>
  Result guarded(Call call);
  void agree_on_config();
  void check_mesh(std::span<const int64_t> cell_ids);
  void get_admitted();
  // SolverGroup::agree, for an admitted attempt. It also passes the leader's directions on.
  SolverGroup::Agreement agree(const Result& failure, int64_t call, bool ready = true);
  void wait_for_room();
  void give_notice();
  Epoch wait_for_outcome();
  // Returns whether `claim` holds on every rank.
  bool agree_on_call(const Result& failure, int64_t call, bool claim = true);
  template <class To, class From>
  void pack(SlabIndex slab, const From* values, const Buffer& block);
  void check_length(SlabIndex slab, const void* values, size_t count) const;
  void report(const std::string& reason, bool bad_input = false);
  void end(const Failure& failure);

  const pid_t process_ = getpid();
  const Time began_ = Clock::now();
  Duration in_calls_{};           // those that have returned
  const quorra_options options_;  // its strings and centres last only as long as attach()
  SolverGroup group_;
  int64_t run_ = -1;
  AttachConfig config_;
  uint32_t attempt_ = 0;
  Epoch epoch_ = 0;
  size_t value_count_ = 0;
  std::vector<uint32_t> rounded_fields_;  // as in wire::Progress
  Result ended_;
  std::optional<Blocks> blocks_;
  std::optional<StepOrder> step_order_;
  std::optional<Shuffle> shuffle_;
  std::optional<SlabStore> store_;
  bool detoured_ = false;  // see Sender::Options; the transport's thread has it while that lasts
  std::optional<AsyncTransport> transport_;  // on senders, of which the first rank is one
};

}  // namespace quorra::client
