// A study has one *first* launcher, that of `quorra run`, and a *further* one in each allocation
// that has joined it. They all claim runs from the ledger, which gives each attempt to only one.
// What the ledger cannot tell them, they leave for each other in small files of the study's
// directory. No answer depends on those files (journal/packing.md).
#pragma once

#include <optional>
#include <set>

#include "api/client/launcher_lease.h"
#include "launcher/core_time.h"

namespace quorra::launcher {

// A further launcher adds its allocation to this, and the first the term of its lease.
using api::kFirstOwner;
inline bool is_a_first_owner(std::string_view owner) {
  return owner.substr(0, owner.find(" #")) == kFirstOwner;
}

// What a launcher says of itself.
struct Post {
  std::string owner;
  bool left = false;
  size_t slots = 0;
  std::set<JobId> jobs;     // whose failures may yet turn out not to be their own
  double run_length_s = 0;  // the median of late; 0 if unknown
  double time_left_s = -1;  // of its allocation; negative if unknown
  CoreTime core_time;
  double in_flight_s = 0;  // that its jobs have used so far, and that are lost if it leaves
  std::string notify;      // its Doorbell's target
  // The most that it has had, since a lost node may be back before the others hear of that. The
  // first launcher adds the others', so that a further one need read no other post.
  std::map<std::string, size_t> slots_by_owner;
  uint64_t beat = 0;
};

// What a launcher needs to know of the others.
struct PeerNews {
  size_t present = 0;
  size_t slots = 0;
  std::map<std::string, size_t> most_slots;     // by owner; a newcomer may be missing
  std::map<std::string, std::set<JobId>> jobs;  // by owner, of those whose posts were read
  std::optional<LauncherClock::time_point> servers_end;
  LauncherClock::duration run_length{};
  // Only the first launcher is told these.
  std::map<std::string, std::set<JobId>> departed;  // by owner
  CoreTime core_time;
};

// One launcher's post, and its view of the others'. It ignores files that it cannot read or write.
class Peers {
 public:
  using TimePoint = LauncherClock::time_point;

  // `allocation` is a further launcher's, and empty for the first. One that has not posted for
  // `silence` is taken to have left. Without a `term`, it has that of the one that it replaces.
  Peers(const std::filesystem::path& study_dir, const std::string& allocation,
        LauncherClock::duration silence, std::optional<uint64_t> term = 0);

  const std::string& owner() const { return own_.owner; }
  // At first, that of the launcher which this one replaces.
  const Post& own() const { return own_; }
  bool is_due(const Post& post, TimePoint now) const {
    return now >= next_post_ || post.jobs != own_.jobs || post.left != own_.left;
  }
  void post(Post post, TimePoint now);
  // Nothing if it was read lately. A further launcher reads only the first's post, unless it needs
  // `all_jobs`.
  std::optional<PeerNews> read(TimePoint now, bool all_jobs = false) {
    return now < next_read_ ? std::nullopt : read_now(now, all_jobs);
  }
  std::optional<PeerNews> read_now(TimePoint now, bool all_jobs);

  // For a further launcher, as of the last read().
  bool first_has_left() const;
  LauncherClock::duration silence_of_first(TimePoint now) const;

 private:
  struct Heard {
    Post post;
    TimePoint changed;
  };

  void hear(const std::string& name, const std::string& text, TimePoint now);
  PeerNews news_for_first(TimePoint now);
  PeerNews news_for_further() const;
  void write(const std::string& name, const Post& post) const;

  std::filesystem::path folder_;
  std::string name_;
  LauncherClock::duration silence_;
  Post own_;
  std::map<std::string, Heard> heard_;  // by the file's name
  std::map<std::string, size_t> slots_by_owner_;
  size_t most_slots_ = 0;
  double run_length_s_ = 0;  // of the others, while they last
  TimePoint next_post_;
  TimePoint next_read_;
};

}  // namespace quorra::launcher
