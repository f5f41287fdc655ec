#include "launcher/peers.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "platform/env/loop.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "study/directory/spare.h"

namespace quorra::launcher {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobId, run, attempt)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CoreTime, total_s, computing_s, starting_s, in_calls_s,
                                   finishing_s, lost_s, unreported_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Post, owner, left, slots, jobs, run_length_s, time_left_s,
                                   core_time, in_flight_s, notify, slots_by_owner, beat)

namespace {

using namespace std::chrono_literals;

constexpr char kFirstName[] = "first";
constexpr auto kInterval = 1s;
constexpr double kLongestSeconds = 1e9;

constexpr char kSealName[] = "post";

// A post is written in place, so the end of a longer one may follow its seal.
std::optional<Post> parse(const std::string& text) try {
  const size_t end = text.find('\n', text.find('\n') + 1) + 1;
  const std::string line = study::unsealed(kSealName, text.substr(0, end)).value_or("");
  return nlohmann::json::parse(line).get<Post>();
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

void mark_left(Post& post) {
  post.left = true;
  post.core_time.lost_s += std::exchange(post.in_flight_s, 0);
}

LauncherClock::duration span_of(double seconds) {
  return std::chrono::duration_cast<LauncherClock::duration>(
      std::chrono::duration<double>(std::clamp(seconds, 0.0, kLongestSeconds)));
}

}  // namespace

Peers::Peers(const std::filesystem::path& study_dir, const std::string& allocation,
             LauncherClock::duration silence, std::optional<uint64_t> term)
    : folder_(study_dir / study::Entry::kLauncher / "posts"),
      name_(allocation.empty() ? kFirstName : allocation),
      silence_(silence),
      own_(parse(read_file(folder_ / name_).value_or("")).value_or(Post{})) {
  if (!allocation.empty()) {
    own_.owner = fmt::format("{} in {}", kFirstOwner, allocation);
  } else if (term || own_.owner.empty()) {
    own_.owner = api::owner_of_term(term.value_or(UINT64_MAX));
  }
}

void Peers::post(Post post, TimePoint now) {
  next_post_ = now + kInterval;
  post.owner = own_.owner;
  post.beat = own_.beat + 1;
  post.slots_by_owner = slots_by_owner_;
  post.slots_by_owner[post.owner] = most_slots_ = std::max(most_slots_, post.slots);
  if (post.run_length_s == 0) post.run_length_s = run_length_s_;
  if (post.left) mark_left(post);
  own_ = std::move(post);
  write(name_, own_);
}

std::optional<PeerNews> Peers::read_now(TimePoint now, bool all_jobs) try {
  next_read_ = now + kInterval;
  if (name_ == kFirstName || all_jobs) {
    for (const auto& [name, text] : read_folder(folder_)) {
      if (name != name_) hear(name, text, now);
    }
  } else {
    hear(kFirstName, read_file(folder_ / kFirstName).value_or(""), now);
  }
  PeerNews news = name_ == kFirstName ? news_for_first(now) : news_for_further();
  for (const auto& [name, heard] : heard_) {
    // The first launcher's mark on a silent one's post has no new beat, so others do not hear it.
    if (!heard.post.left && now - heard.changed <= silence_)
      news.jobs[heard.post.owner] = heard.post.jobs;
  }
  return news;
} catch (const FileError&) {
  if (heard_.empty()) throw;
  for (auto& [name, heard] : heard_) heard.changed = now;  // it is not they who are silent
  return std::nullopt;
}

bool Peers::first_has_left() const {
  return !heard_.contains(kFirstName) || heard_.at(kFirstName).post.left;
}

LauncherClock::duration Peers::silence_of_first(TimePoint now) const {
  return now - heard_.at(kFirstName).changed;
}

void Peers::hear(const std::string& name, const std::string& text, TimePoint now) {
  std::optional<Post> post = parse(text);
  if (!post || (heard_.contains(name) && heard_.at(name).post.beat == post->beat)) return;
  if (name_ == kFirstName && post->left != (!heard_.contains(name) || heard_.at(name).post.left)) {
    spdlog::info("the allocation {} has {}", name, post->left ? "left" : "joined");
  }
  // Until its post changes, it may be one that died long ago.
  if (name_ == kFirstName && !heard_.contains(name)) post->run_length_s = 0;
  heard_[name] = {std::move(*post), now};
}

PeerNews Peers::news_for_first(TimePoint now) {
  PeerNews news;
  std::vector<double> run_lengths;
  bool is_being_measured = false;
  slots_by_owner_.clear();
  for (auto& [name, heard] : heard_) {
    Post& post = heard.post;
    if (!post.left && now - heard.changed > silence_) {
      spdlog::warn("the allocation {} has fallen silent, and is taken to have ended", name);
      mark_left(post);
      write(name, post);  // for our successor; if it is alive after all, it writes over this
    }
    news.core_time += post.core_time;
    if (post.run_length_s > 0) run_lengths.push_back(post.run_length_s);
    if (post.left) {
      news.departed[post.owner] = post.jobs;
    } else {
      is_being_measured |= post.run_length_s > 0;
      ++news.present;
      news.slots += post.slots;
      slots_by_owner_[post.owner] = std::max(post.slots, post.slots_by_owner[post.owner]);
    }
  }
  news.most_slots = slots_by_owner_;
  std::ranges::sort(run_lengths);
  const double median = run_lengths.empty() ? 0 : run_lengths[run_lengths.size() / 2];
  news.run_length = span_of(median);
  // A length that kept every new allocation from starting a run could never be corrected.
  run_length_s_ = is_being_measured ? median : 0;
  return news;
}

PeerNews Peers::news_for_further() const {
  if (!heard_.contains(kFirstName)) return {};
  const auto& [first, changed] = heard_.at(kFirstName);
  PeerNews news = {.run_length = span_of(first.run_length_s)};
  for (const auto& [owner, slots] : first.slots_by_owner) {
    if (owner == own_.owner) continue;
    ++news.present;
    news.slots += news.most_slots[owner] = slots;
  }
  if (first.time_left_s >= 0) news.servers_end = changed + span_of(first.time_left_s);
  return news;
}

// In place, since NFS shows other machines a file's new contents as soon as they open it, but may
// hide a new file of the same name for a minute. What follows the first line is left over.
void Peers::write(const std::string& name, const Post& post) const {
  make_folder(folder_);
  const std::string line = study::sealed(
      kSealName,
      nlohmann::json(post).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
  const Descriptor file(open_file((folder_ / name).c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW, 0644));
  std::ignore = ::write(file.get(), line.data(), line.size());
}

}  // namespace quorra::launcher
