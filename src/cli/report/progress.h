#pragma once

#include <chrono>
#include <deque>
#include <nlohmann/json.hpp>
#include <string>

namespace quorra::cli {

// Shows a study's progress on standard output: a bar that is redrawn on a terminal, and otherwise a
// plain line now and then.
class Progress {
 public:
  Progress();
  ~Progress();

  // `status` is /v1/status. `remark` says why the study is held up, if it is.
  void update(const nlohmann::json& status, const std::string& remark);
  // Prints these lines, if there are any, above the bar.
  void say(const std::string& lines) const;
  // For work other than runs.
  void update(double share, std::string figures);

 private:
  using Clock = std::chrono::steady_clock;

  std::string figures(const nlohmann::json& runs);
  void show(bool waiting);
  void draw(bool waiting) const;

  bool on_terminal_;
  Clock::time_point began_ = Clock::now();
  std::deque<std::pair<Clock::time_point, uint32_t>> recent_;  // runs counted by then
  std::string figures_;
  double share_ = 0;
  std::string printed_;
  Clock::time_point next_line_;
  std::string remark_;
  Clock::time_point remark_since_;
  bool remark_printed_ = false;
};

}  // namespace quorra::cli
