#pragma once

#include "client/async_transport.h"
#include "client/attach_config.h"
#include "client/failure.h"

namespace quorra::client {

// How a run's first MPI rank waits for the study, as for admission or for the outcome. There is no
// time limit for as long as a leader answers.
class Waiter {
 public:
  // All four must outlive this object.
  Waiter(AsyncTransport& transport, const AttachConfig& config, const quorra_options& options,
         const std::atomic<bool>& given_up)
      : transport_(transport), config_(config), options_(options), given_up_(given_up) {}

  // Throws Failure if the attempt has been refused, the study has been silent for too long, or the
  // solver has been interrupted.
  void check();
  // Sleeps until `wanted` is true, with a check() now and then.
  void until(const std::function<bool(const AsyncTransport::News&)>& wanted);

 private:
  using Clock = std::chrono::steady_clock;

  AsyncTransport& transport_;
  const AttachConfig& config_;
  const quorra_options& options_;
  const std::atomic<bool>& given_up_;
  Time last_contact_ = Clock::now();
  bool mentioned_ = false;
};

// Throws Failure if the study has refused the attempt.
void check_not_refused(AsyncTransport& transport);
// Throws Failure if it is set, or the solver asks for an interruption.
void check_not_given_up(bool given_up, const quorra_options& options);

}  // namespace quorra::client
