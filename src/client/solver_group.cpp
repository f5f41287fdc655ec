#include "client/solver_group.h"

#include <fmt/core.h>

#include <array>
#include <limits>

#include "client/fork_gate.h"

namespace quorra::client {
namespace {

constexpr int64_t kNobody = std::numeric_limits<int64_t>::max();
constexpr int64_t kWithdrawer = -1;
constexpr double kWithdrawalTimeoutSeconds = 5;
constexpr double kNoTimeout = -1;

void require(bool succeeded, std::string_view collective) {
  if (succeeded) return;
  throw Failure{QUORRA_FAILED, fmt::format("the run's ranks could not complete their {}. Look for "
                                           "an earlier error from MPI, or from another rank",
                                           collective)};
}

}  // namespace

// Each member becomes its minimum over the ranks.
struct SolverGroup::Reduction {
  int64_t withdrawn_rank = kNobody;
  int64_t failed_rank = kNobody;
  int64_t call = 0;
  int64_t negated_call = 0;
  int64_t ready = 1;
  int64_t no_news = 1;
};

SolverGroup::SolverGroup(const quorra_group* callbacks)
    : callbacks_(callbacks ? *callbacks : quorra_group{.rank = 0, .size = 1}) {}

SolverGroup::~SolverGroup() {
  const AtWork at_work(false);
  if (callbacks_.release) callbacks_.release(callbacks_.context);
}

void SolverGroup::check() {
  const bool complete = callbacks_.minimum && callbacks_.broadcast && callbacks_.exchange;
  if (rank() >= 0 && rank() < size() && (size() == 1 || complete)) return;
  is_broken_ = true;
  throw UserError(
      fmt::format("its group is not usable, as rank {} of {}. Give a rank below the size, and the "
                  "callbacks minimum, broadcast and exchange",
                  rank(), size()));
}

SolverGroup::Agreement SolverGroup::agree(const std::optional<Failure>& failure, int64_t call,
                                          bool ready, bool news) {
  Reduction reduction{.failed_rank = failure ? rank() : kNobody,
                      .call = call,
                      .negated_call = -call,
                      .ready = ready,
                      .no_news = !news};
  require(reduce(reduction, kNoTimeout), "reduction");
  if (reduction.withdrawn_rank != kNobody) {
    const bool has_failed = reduction.failed_rank == kWithdrawer;
    throw SharedFailure{
        {has_failed ? QUORRA_FAILED : QUORRA_ABANDONED,
         fmt::format("rank {} gave it up. See that rank's output", reduction.withdrawn_rank)}};
  }
  if (failure && size() == 1) throw SharedFailure{*failure};
  if (reduction.failed_rank != kNobody) {
    struct {
      quorra_status status;
      bool is_of_a_file;
      char reason[4091];  // not on the heap, which may be what has failed
    } first = {failure ? failure->status : QUORRA_FAILED, failure && failure->is_of_a_file};
    if (failure) failure->reason.copy(first.reason, sizeof first.reason - 1);
    copy_from(static_cast<int>(reduction.failed_rank), &first, sizeof first);
    throw SharedFailure{{first.status, first.reason, first.is_of_a_file}};
  }
  return {reduction.call, -reduction.negated_call, reduction.ready != 0, reduction.no_news == 0};
}

void SolverGroup::withdraw(bool has_failed) {
  Reduction reduction{.withdrawn_rank = rank(), .failed_rank = has_failed ? kWithdrawer : kNobody};
  reduce(reduction, kWithdrawalTimeoutSeconds);
}

bool SolverGroup::reduce(Reduction& reduction, double timeout_s) {
  if (size() == 1) return true;
  if (is_broken_) return false;
  const AtWork at_work(false);
  auto values = std::bit_cast<std::array<int64_t, sizeof reduction / sizeof(int64_t)>>(reduction);
  const int error = callbacks_.minimum(callbacks_.context, values.data(), values.size(), timeout_s);
  reduction = std::bit_cast<Reduction>(values);
  is_broken_ = error != 0 || reduction.withdrawn_rank != kNobody;
  return error == 0;
}

void SolverGroup::broadcast_bytes(Bytes& bytes) {
  bytes.resize(agree({}, std::ssize(bytes)).highest_call);
  agree({});
  copy_from(0, bytes.data(), bytes.size());
}

void SolverGroup::copy_from(int root, void* data, size_t size) {
  const AtWork at_work(false);
  is_broken_ = callbacks_.broadcast(callbacks_.context, data, size, root) != 0;
  require(!is_broken_, "broadcast");
}

void SolverGroup::exchange(const void* out, std::span<const quorra_extent> out_extents, void* in,
                           std::span<const quorra_extent> in_extents) {
  if (size() == 1) return;
  const AtWork at_work(false);
  is_broken_ =
      callbacks_.exchange(callbacks_.context, out, out_extents.data(), in, in_extents.data()) != 0;
  require(!is_broken_, "exchange");
}

}  // namespace quorra::client
