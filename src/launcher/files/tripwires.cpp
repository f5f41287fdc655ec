#include "launcher/files/tripwires.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <random>

#include "launcher/files/job_watcher.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "study/directory/entries.h"
#include "study/directory/job_signals.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kMemory[] = "/dev/shm";
constexpr char kPrefix[] = "quorra-tripwires-";

// Nothing unless it is this user's folder, and is still there once it is locked.
Descriptor hold(const fs::path& place, int how) {
  Descriptor folder(open_file(place.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
  const auto is_ours = [&] {
    struct stat status {};
    return ::fstat(folder.get(), &status) == 0 && status.st_uid == ::geteuid() &&
           status.st_nlink > 0;
  };
  if (is_ours() && ::flock(folder.get(), how) == 0 && is_ours()) return folder;
  return Descriptor();
}

// Including those of watchers that were killed.
void remove_unheld() {
  for (const fs::path& place : list_folder(kMemory)) {
    if (!place.filename().native().starts_with(kPrefix)) continue;
    if (const Descriptor held = hold(place, LOCK_EX | LOCK_NB)) fs::remove_all(place);
  }
}

// The way back along side_mirror_of(). The study's own name may have come to lead elsewhere.
fs::path link_to_work_dir(const fs::path& top) {
  const std::string name = fs::canonical(top).filename();  // RUN-ATTEMPT, or .mirror-ATTEMPT
  const char* const own = std::getenv("QUORRA_ATTEMPT");   // a later job has its first one's tree
  const std::string first = name.substr(0, name.find('-')),
                    attempt = own ? own : name.substr(name.find('-') + 1);
  return name.starts_with('.') ? top / ".." / attempt
                               : top / "../../.." / study::Entry::kRuns / first / attempt;
}

}  // namespace

fs::path new_place_for_tripwires() {
  std::random_device random;
  return fmt::format("{}/{}{:08x}{:08x}", kMemory, kPrefix, random(), random());
}

void prepare_for_dead_ends(const fs::path& work_dir, uint32_t claim) {
  study::check_tripwires_are_own(study::dead_ends_of(work_dir, claim));
  // This machine may remember where the door led for an earlier attempt.
  study::FileState::of(fs::path(study::uncopied_inputs_of(work_dir, claim).door).parent_path());
  const char* nodes = std::getenv(kNodesVariable);
  if (nodes && !*nodes) nodes = std::getenv("SLURM_JOB_NUM_NODES");
  const bool has_several = nodes && std::atoi(nodes) > 1;
  if (!has_several && !std::getenv(kContainerVariable)) return;
  create_empty_file(work_dir / study::kUnwatchedMark);
  study::presume_tried(work_dir, study::dead_ends_of(work_dir, claim));
  if (const auto fault = study::fault_in_inputs(work_dir, claim)) throw UserError(fault->reason);
}

Tripwires::Tripwires(fs::path work_dir, uint32_t claim) : work_dir_(std::move(work_dir)) {
  const study::UncopiedInputs inputs = study::uncopied_inputs_of(work_dir_, claim);
  dead_ends_ = inputs.dead_ends;
  shows_use_ = inputs.shows_use;
  if (dead_ends_.empty() || dead_ends_.front().tripwire.empty()) return;
  // If a folder cannot be watched, none is laid, and finish trusts only times of access.
  for (const study::DeadEnd& dead_end : dead_ends_) {
    const bool is_folder = dead_end.kind == study::DeadEnd::Kind::kFolder;
    if (dead_end.original != study::kWalkedFromOutside) {
      if (is_folder || (dead_end.kind == study::DeadEnd::Kind::kEdited && !inputs.shows_use))
        watch(dead_end);
    } else if (is_folder && inputs.shows_use) {
      visitors_.emplace(link_to_work_dir(work_dir_ / dead_end.path), work_dir_ / dead_end.path);
    } else if (is_folder && inputs.is_local) {
      watch(dead_end);
    }
  }
  lay(dead_ends_.front().place_of_tripwires());
}

// A user has only 128 instances of inotify on a node. dnotify has no such limit, but takes a read
// of a folder's entry for a listing. That cannot mislead for a canary, which is empty. For any
// other folder it may cost an attempt, so that has inotify while there is any, unless its time of
// access will tell.
void Tripwires::watch(const study::DeadEnd& dead_end) {
  if (!questions_) questions_ = study::listen_to_the_job();
  const fs::path path = work_dir_ / dead_end.path;
  const bool is_folder = dead_end.kind == study::DeadEnd::Kind::kFolder;
  const bool is_canary = path.filename() == study::kCanary;
  const bool is_only_an_excuse = dead_end.original == study::kWalkedFromOutside;
  const bool wants_inotify = !is_canary && !shows_use_;
  if (wants_inotify && !listings_)
    listings_ = Descriptor(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  if (wants_inotify && listings_) {
    const int watch = ::inotify_add_watch(listings(), path.c_str(),
                                          (is_folder ? IN_ACCESS : IN_OPEN) | IN_DONT_FOLLOW);
    if (watch < 0 && !shows_absence(errno)) throw FileError("use inotify to watch", path, errno);
    if (watch >= 0) by_watch_[watch] = &dead_end;
  } else if (!is_folder) {
    throw UserError(fmt::format(
        "cannot use inotify to watch {}, which was edited: {}. Run fewer jobs on a node than its "
        "fs.inotify.max_user_instances",
        dead_end.original, error_text()));
  } else if (!is_only_an_excuse) {
    Descriptor folder(open_file(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
    if (!folder && shows_absence(errno)) return;
    const int number = folder.get();
    if (!folder || ::fcntl(number, F_SETSIG, signal()) != 0 ||
        ::fcntl(number, F_NOTIFY, DN_ACCESS) != 0)
      throw FileError("use dnotify to watch", path, errno);
    by_descriptor_[number] = {std::move(folder), &dead_end};
  }
}

void Tripwires::hear_of(const study::DeadEnd& dead_end) {
  if (shows_use_ && (dead_end.use(work_dir_) == study::DeadEnd::Use::kNone ||
                     (visitors_ && visitors_->are_about())))
    return;
  has_news_ = true;
  dead_end.mark_as_tried(work_dir_);
}

// They appear all at once, since another rank's command may start as soon as they do.
void Tripwires::lay(const fs::path& place) {
  held_ = hold(place, LOCK_SH);
  if (held_) return;
  std::string draft = fmt::format("{}/quorra-draft-XXXXXX", kMemory);
  if (!::mkdtemp(draft.data())) throw FileError("write in", kMemory, errno);
  const Descriptor held_meanwhile = hold(draft, LOCK_SH);
  for (const study::DeadEnd& dead_end : dead_ends_) {
    if (dead_end.tripwire.empty()) continue;
    const fs::path name = fs::path(dead_end.tripwire).lexically_relative(place);
    fs::create_directories(draft / name.parent_path());
    study::DeadEnd{name}.make(draft);
  }
  if (!study::shows_use_of_dead_ends(draft) || ::rename(draft.c_str(), place.c_str()) != 0)
    fs::remove_all(draft);
  held_ = hold(place, LOCK_SH);
  if (!held_) throw UserError(fmt::format("{} does not record the use of links", kMemory));
}

int Tripwires::patience() const {
  return visitors_ ? std::chrono::milliseconds(Visitors::kBetweenLooks).count() : -1;
}

// A question is taken first, so that its answer covers every event from before it was asked.
void Tripwires::attend(bool job_has_ended) {
  const Descriptor asker(::accept4(questions(), nullptr, nullptr, SOCK_CLOEXEC));
  record_listings();
  if (asker) ::send(asker.get(), &has_news_, 1, MSG_NOSIGNAL);
  if (visitors_ && !asker && !job_has_ended) visitors_->look();
}

void Tripwires::record_listings() {
  sigset_t own;
  sigemptyset(&own);
  sigaddset(&own, signal());
  const timespec at_once = {};
  for (siginfo_t info; ::sigtimedwait(&own, &info, &at_once) > 0;) {
    if (!by_descriptor_.contains(info.si_fd)) continue;
    if (shows_use_) ::fcntl(info.si_fd, F_NOTIFY, DN_ACCESS);  // the next may be the job's walk
    hear_of(*by_descriptor_.at(info.si_fd).second);
  }
  alignas(inotify_event) std::array<char, 4096> events;
  for (ssize_t size = 0; (size = ::read(listings(), events.data(), events.size())) > 0;) {
    for (size_t at = 0; at < static_cast<size_t>(size);) {
      const auto* event = reinterpret_cast<const inotify_event*>(&events[at]);
      if (event->mask & IN_Q_OVERFLOW) {
        for (const auto& [watch, dead_end] : by_watch_) {
          if (dead_end->original != study::kWalkedFromOutside) hear_of(*dead_end);
        }
      } else if (event->len == 0 && (event->mask & (IN_ACCESS | IN_OPEN))) {
        hear_of(*by_watch_.at(event->wd));
      }
      at += sizeof(inotify_event) + event->len;
    }
  }
}

Tripwires::~Tripwires() {
  try {
    record_listings();
    if (!held_) return;
    study::record_tripped(work_dir_, dead_ends_);
    held_ = Descriptor();
    remove_unheld();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "quorra: %s\n", error.what());
  }
}

}  // namespace quorra::launcher
