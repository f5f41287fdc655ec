#include "client/failure.h"

#include <fmt/core.h>

#include "platform/os/files.h"

namespace quorra::client {

Failure current_failure() try {
  try {
    throw;
  } catch (const Failure& failure) {
    return failure;
  } catch (const FileError& error) {
    return {QUORRA_BAD_INPUT, error.what(), true};
  } catch (const UserError& error) {
    return {QUORRA_BAD_INPUT, error.what()};
  } catch (const std::bad_alloc&) {
    return {QUORRA_FAILED, "the solver is out of memory. Lower runs.client_memory, or add ranks"};
  } catch (const std::exception& error) {
    return {QUORRA_FAILED, error.what()};
  }
} catch (const std::bad_alloc&) {
  return {QUORRA_FAILED, "out of memory"};  // so short that it needs none
}

std::string explain(const Failure& failure, int64_t run, bool counted) {
  const std::string subject = run < 0 ? "this run" : fmt::format("run {}", run);
  const std::string reason = failure.reason + (failure.reason.ends_with('.') ? "" : ".");
  if (counted) return fmt::format("{} stays counted, but {}", subject, reason);
  switch (failure.status) {
    case QUORRA_UNKNOWN:
      return fmt::format(
          "{} has no known outcome: {}\n  It counts only if the study's manifest lists it.",
          subject, reason);
    case QUORRA_FAILED:
      return fmt::format("{} failed: {}\n  It counts only if the study's manifest lists it.",
                         subject, reason);
    default:
      return fmt::format("{} was {}: {}\n  Nothing from this attempt was counted.", subject,
                         failure.status == QUORRA_ABANDONED ? "abandoned" : "refused", reason);
  }
}

std::string explain_to_child(const Failure& failure, int64_t run) {
  return fmt::format("a call for run {} was ignored: {}.\n  The parent's attempt is not affected.",
                     run, failure.reason);
}

}  // namespace quorra::client
