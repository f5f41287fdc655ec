#pragma once

#include "client/courier.h"
#include "client/failure.h"
#include "client/terms.h"

namespace quorra {

// One of the first rank's waits for the study. It may last for ever while a leader answers.
class Vigil {
 public:
  // All three must outlive this object.
  Vigil(Courier& courier, const Terms& terms, const quorra_options& options)
      : courier_(courier), terms_(terms), options_(options) {}

  // Throws Failure if the attempt has been refused, the study has been silent for too long, or the
  // solver has been interrupted.
  void check();
  // Sleeps until `wanted` is true, with a check() now and then.
  void until(const std::function<bool(const Courier::News&)>& wanted);

 private:
  using Clock = std::chrono::steady_clock;

  Courier& courier_;
  const Terms& terms_;
  const quorra_options& options_;
  Time last_contact_ = Clock::now();
  bool mentioned_ = false;
};

// Throws Failure if the study has refused the attempt.
void check_not_refused(Courier& courier);

}  // namespace quorra
