#include "coordinator/log/witness.h"

#include <spdlog/spdlog.h>

#include <memory>

#include "platform/base/errors.h"

namespace quorra::coordinator {
namespace {

constexpr uint32_t kSecondsUntilHung = 20;
// Acknowledgments wait meanwhile, and another host's coordinator may have a disk that answers.
constexpr uint32_t kSecondsUntilHungIfAwaited = 5;

// Empty if it succeeds.
std::string failure_of(const Task& task) try {
  task();
  return {};
} catch (const UserError& error) {
  return error.what();
}

}  // namespace

std::optional<Witness::Reading> Witness::read() {
  Reading reading;
  const std::string failure = failure_of([&] {
    reading.index = mark_.read();
    reading.terms = mark_.terms();
    if (reading.index == 0) reading.founders = mark_.founders();
  });
  // A disk that can be read may be read-only still. Only the next raise can tell.
  if (!failure.empty() || !raise_has_failed_) set_problem(failure);
  if (!failure.empty()) return std::nullopt;
  read_as_ = std::max(read_as_, reading.index.value_or(0));
  if (published_ > 0) reading.index = std::max(reading.index.value_or(0), published_);
  return reading;
}

bool Witness::add_founders(const std::set<std::string>& ranks) {
  set_problem(failure_of([&] { mark_.add_founders(ranks); }));
  return problem_.empty();
}

void Witness::raise() {
  if (published_ == raised_to_ || seconds_raising_) return;
  seconds_raising_ = 0;
  const auto failure = std::make_shared<std::string>();
  loop_.offload(
      Lane::kCommitDisk,
      [&mark = mark_, failure, index = published_, terms = terms_] {
        *failure = failure_of([&] { mark.raise_to(index, terms); });
      },
      [this, failure, index = published_] {
        seconds_raising_.reset();
        set_problem(*failure);
        raise_has_failed_ = !failure->empty();
        if (raise_has_failed_) return;
        raised_to_ = index;
        if (std::exchange(awaited_, false)) raised_();
      });
}

bool Witness::await(uint64_t index) {
  if (index <= std::max(read_as_, raised_to_)) return true;
  awaited_ = true;
  if (!raise_has_failed_) raise();  // otherwise once a second is enough
  return false;
}

void Witness::every_second() {
  const uint32_t patience = awaited_ ? kSecondsUntilHungIfAwaited : kSecondsUntilHung;
  if (seconds_raising_ && ++*seconds_raising_ >= patience)
    set_problem("a write in the study's witness/ folder does not return");
  raise();
}

void Witness::raise_before_stopping() {
  if (published_ > raised_to_) set_problem(failure_of([&] { mark_.raise_to(published_, terms_); }));
}

void Witness::set_problem(std::string problem) {
  if (!problem.empty() && problem_.empty()) spdlog::error("the high-water mark: {}", problem);
  problem_ = std::move(problem);
}

}  // namespace quorra::coordinator
