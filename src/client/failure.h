#pragma once

#include <quorra/quorra.h>

#include <exception>
#include <optional>
#include <string>

#include "platform/base/codec.h"

namespace quorra::client {

// Why an attempt was not counted, or why its outcome is unknown. It is thrown inside libquorra, and
// caught before it reaches the C interface.
struct Failure {
  quorra_status status = QUORRA_FAILED;
  std::string reason;  // the fact and the remedy, written to follow "run N was refused: "
  bool is_of_a_file = false;
};

// A Failure that every rank of the run throws from the same collective.
struct SharedFailure : Failure {};

// Call inside a catch block.
Failure current_failure();

// Runs `work`, and returns what it threw.
template <class Work>
std::optional<Failure> failure_of(Work&& work) {
  try {
    work();
    return std::nullopt;
  } catch (...) {
    return current_failure();
  }
}

// The whole message for the user. `run` is negative if it is not known.
std::string explain(const Failure& failure, int64_t run, bool counted);
// The same, for a call on a handle that a forked child inherited.
std::string explain_to_child(const Failure& failure, int64_t run);

}  // namespace quorra::client
