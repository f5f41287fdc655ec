#include "cli/report/progress.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "cli/report/table.h"
#include "platform/base/readable.h"
#include "platform/env/loop.h"

namespace quorra::cli {
namespace {

constexpr auto kPassingRemark = 2s;  // a hold-up shorter than this is not worth a line
constexpr auto kShortestWindow = 20s;
constexpr size_t kBarWidth = 20;

size_t terminal_width() {
  winsize size{};
  return ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

std::string readable_rate(double per_second) {
  return per_second >= 1 ? fmt::format("{:.1f}/s", per_second)
                         : fmt::format("{:.1f}/min", 60 * per_second);
}

}  // namespace

Progress::Progress() : on_terminal_(::isatty(STDOUT_FILENO)) {}

Progress::~Progress() {
  if (on_terminal_) std::fputs("\n", stdout);
  if (!on_terminal_ && figures_ != printed_) std::puts(figures_.c_str());
}

std::string Progress::figures(const nlohmann::json& runs) {
  const uint32_t done = runs["committed"], total = runs["total"], failed = runs["failed"];
  const auto now = Clock::now();
  // The rate is taken from the first acknowledgment on, and then over the last third of the time.
  if (recent_.empty() || recent_.back().second != done) recent_.emplace_back(now, done);
  const Duration window = std::max<Duration>(kShortestWindow, (now - began_) / 3);
  while (recent_.size() > 2 && (recent_.front().second == 0 || now - recent_[1].first > window)) {
    recent_.pop_front();
  }
  share_ = static_cast<double>(done + failed) / total;

  std::string text = fmt::format("{}/{} runs, {} running, {} resubmitted", done, total,
                                 shown(runs["running"]), shown(runs["resubmitted"]));
  if (failed) text += fmt::format(", {} failed", failed);
  if (recent_.size() < 2) return text;
  const double rate = (done - recent_.front().second) / seconds(now - recent_.front().first);
  text += ", " + readable_rate(rate);
  const uint32_t left = total - done - failed;
  return left ? fmt::format("{}, {} left", text, readable_time(left / rate)) : text;
}

void Progress::draw(bool waiting) const {
  const std::string text = waiting ? figures_ + " (waiting)" : figures_;
  const size_t room = terminal_width() - 1;
  const size_t width = room > figures_.size() + kBarWidth ? kBarWidth : kBarWidth / 2;
  std::string bar;
  for (size_t i = 0; i < width; ++i) bar += i < static_cast<size_t>(share_ * width) ? "█" : "░";
  std::printf("\r%s %s\033[K", bar.c_str(),
              text.substr(0, room - std::min(room, width + 1)).c_str());
}

void Progress::update(const nlohmann::json& status, const std::string& remark) {
  const auto now = Clock::now();
  if (status["runs"].is_object()) figures_ = figures(status["runs"]);
  if (std::exchange(remark_, remark) != remark) {
    remark_since_ = now;
    remark_printed_ = false;
  }
  const bool lasting = !remark.empty() && now - remark_since_ > kPassingRemark;
  if (lasting && !std::exchange(remark_printed_, true)) say(remark + "\n");
  show(lasting);
}

void Progress::say(const std::string& lines) const {
  if (!lines.empty()) std::printf("%s%s", on_terminal_ ? "\r\033[K" : "", lines.c_str());
}

void Progress::update(double share, std::string figures) {
  share_ = share;
  figures_ = std::move(figures);
  show(false);
}

void Progress::show(bool waiting) {
  const auto now = Clock::now();
  if (on_terminal_) {
    draw(waiting);
  } else if (now >= next_line_ && figures_ != printed_) {
    std::puts((printed_ = figures_).c_str());
    next_line_ = now + std::clamp<Duration>((now - began_) / 10, 2s, 60s);
  }
  std::fflush(stdout);
}

}  // namespace quorra::cli
