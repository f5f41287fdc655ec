#include "launcher/files/occupants.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <sstream>
#include <utility>

#include "launcher/files/input_files.h"
#include "platform/os/files.h"
#include "study/directory/shared_inputs.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostDescriptors = 256;  // a server has thousands of sockets
constexpr auto kLengthOfAVisit = std::chrono::seconds(3);
constexpr auto kBeforeASearch = std::chrono::milliseconds(500);

// By their numbers in proc(5). Empty if the process has gone.
std::string facts_of(pid_t pid, size_t first, size_t last) {
  const std::string stat = try_read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  std::istringstream text(stat.substr(stat.rfind(')') + 1));
  const std::vector<std::string> facts(std::istream_iterator<std::string>(text), {});
  if (facts.size() < last) return "";
  return fmt::to_string(fmt::join(&facts[first - 3], &facts[last - 2], " "));
}

// Its page faults and times, with those of its children. A shell's change with each command.
std::string doings_of(pid_t pid) { return facts_of(pid, 10, 17); }

bool is_outside_the_job(pid_t pid) {
  while (pid != ::getpid()) {
    const std::string parent = facts_of(pid, 4, 4);
    if (parent.empty() || parent == "0") return !parent.empty();
    pid = std::stoi(parent);
  }
  return false;
}

}  // namespace

std::vector<Occupant> occupants_of(const fs::path& folder) {
  std::vector<Occupant> found;
  for (const fs::path& process : list_folder("/proc")) {
    const pid_t pid = std::atoi(process.filename().c_str());
    std::error_code gone, unseen;
    if (pid <= 0 || pid == ::getpid()) continue;
    if (fs::path place = fs::read_symlink(process / "cwd", gone); is_within(place, folder)) {
      found.push_back({pid, std::move(place)});
    } else if (!gone) {
      fs::directory_iterator link(process / "fd", gone), end;
      for (size_t seen = 0; link != end && seen++ < kMostDescriptors; link.increment(gone)) {
        if (place = fs::read_symlink(*link, unseen); is_within(place, folder))
          found.push_back({pid, place, fs::is_directory(link->path(), unseen)});
      }
    }
  }
  return found;
}

Visitors::Visitors(const fs::path& link, const fs::path& top)
    : top_(fs::canonical(top)), last_uses_{{link, 0}, {top, 0}} {}

// A time of access moves only once after each change of its file, such as this note of the first.
bool Visitors::has_anyone_come() {
  bool has_come = false;
  for (auto& [way, last_use] : last_uses_) {
    const int64_t use = study::time_of_access(way);
    if (std::exchange(last_use, use) == use || use == 0) continue;
    has_come = true;
    study::note_first_visit(way);
  }
  return has_come;
}

bool Visitors::was_seen_lately() const { return Clock::now() - seen_ < kLengthOfAVisit; }

// To go through /proc takes longer than a short run, whose finish comes by the link too. So that
// waits for a later look, which still falls within the visit.
void Visitors::look() {
  bool has_stirred = has_anyone_come();
  for (auto& [pid, doings] : inside_) {
    const std::string now = doings_of(pid);
    has_stirred |= std::exchange(doings, now) != now;
  }
  if (has_stirred) {
    seen_ = Clock::now();
    if (!search_at_) search_at_ = seen_ + kBeforeASearch;
  }
  if (!search_at_ || Clock::now() < *search_at_) return;
  search_at_.reset();
  inside_.clear();
  for (const Occupant& one : occupants_of(top_)) {
    if (one.is_folder && is_outside_the_job(one.pid)) inside_[one.pid] = doings_of(one.pid);
  }
}

bool Visitors::are_about() {
  if (!was_seen_lately()) look();
  return was_seen_lately();
}

}  // namespace quorra::launcher
