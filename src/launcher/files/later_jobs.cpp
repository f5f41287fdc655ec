#include "launcher/files/later_jobs.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "launcher/files/input_files.h"
#include "launcher/files/job_tools.h"
#include "launcher/files/large_inputs.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;
using Kind = Placed::Kind;
using study::ContinuedInputs;
using study::LeftInputs;
using study::note_of_job;

constexpr char kStartNote[] = "start";
constexpr char kEndNote[] = "end";
constexpr size_t kLongestDeck = 16 << 20;

struct JobStart {
  // Their state shows a change, so that they need not be read. Its dead ends are among them.
  std::vector<Placed> copies;
  LeftInputs others;   // its templates, links and folders, as they were given
  LeftInputs earlier;  // what the run's earlier jobs prepared
  LeftInputs kept;     // what it was given of their changes, or of their files at the top
  bool is_first = true;
  bool is_checked = false;
  QUORRA_FIELDS(copies, others, earlier, kept, is_first, is_checked)
};

template <class Note>
std::optional<Note> read_note(const fs::path& work_dir, const char* kind) {
  const auto text = read_file(note_of_job(work_dir, kind));
  return text ? std::optional(decode<Note>(bytes_of(*text))) : std::nullopt;
}

fs::file_type type_of(const fs::path& path) { return fs::symlink_status(reach(path)).type(); }

// Inputs are copied without waiting for the disk, so a power cut can leave one empty.
bool is_emptied_by_a_cut(const fs::path& file, const fs::path& start_note) {
  struct stat own {
  }, note{};
  return ::lstat(reach(file).c_str(), &own) == 0 && S_ISREG(own.st_mode) && own.st_size == 0 &&
         ::stat(reach(start_note).c_str(), &note) == 0 &&
         std::tie(own.st_ctim.tv_sec, own.st_ctim.tv_nsec) <=
             std::tie(note.st_ctim.tv_sec, note.st_ctim.tv_nsec);
}

// And not a link, which may lead to the original.
bool has_folder(const fs::path& work_dir, const fs::path& folder) {
  fs::path way = work_dir;
  return std::ranges::all_of(folder, [&](const fs::path& name) {
    return type_of(way /= name) == fs::file_type::directory;
  });
}

// A path from the work directory is the same for every job, unlike the way by the tree's top.
std::vector<Placed> from_the_work_dir(const fs::path& work_dir, const fs::path& tree,
                                      std::vector<Placed> placed) {
  const fs::path side = side_mirror_of(work_dir);
  const fs::path inner = (work_dir.parent_path() / fs::read_symlink(reach_name(work_dir)));
  for (Placed& one : placed) {
    if (!is_within(one.path, side)) continue;
    one.path = (tree / fs::path(one.path).lexically_relative(side))
                   .lexically_normal()
                   .lexically_relative(inner.lexically_normal());
  }
  return placed;
}

// Gives one job the files of the last.
class Carrier {
 public:
  Carrier(fs::path work_dir, const LastJob& last, const Hints& hints, JobStart& start)
      : work_dir_(std::move(work_dir)),
        last_(last),
        hints_(hints),
        start_(start),
        before_(read_note<JobStart>(last.work_dir, kStartNote).value_or(JobStart())) {
    for (const Placed& one : before_.copies) {
      if (one.kind == Kind::kDeadEnd) dead_ends_.insert(one.path);
    }
  }

  // As by hand.
  void keep_all(const std::vector<Placed>& placed) {
    start_.kept = last_.end.altered;
    for (const auto& [path, digest] : last_.end.altered.inputs) {
      if (!has_folder(work_dir_, fs::path(path).parent_path())) continue;
      fs::remove_all(reach(work_dir_ / path));
      if (digest == LeftInputs::kAbsent || type_of(last_.work_dir / path) != fs::file_type::regular)
        continue;
      if (give_with_own_tree(path)) continue;
      copy_input(last_.work_dir / path, work_dir_ / path);  // gzip would pass over a link
      const Descriptor copy(open_file((work_dir_ / path).c_str(), O_RDONLY));
      if (::fsync(copy.get()) != 0) throw FileError("write", work_dir_ / path, errno);
    }
    for (const Placed& folder : placed) carry_new_files(folder.path, Place::kKept);
  }

  // What was prepared beside an altered input, such as a marker, would contradict the fresh one.
  void carry_results(const std::vector<Placed>& placed) {
    attached_ = study::Attachment::of(last_.work_dir);
    start_.earlier.inputs = before_.earlier.inputs;
    for (const auto& [path, digest] : last_.end.altered.inputs) {
      if (last_.has_saved) start_.earlier.add(path, digest);
    }
    std::set<fs::path> folders, altered;
    for (const Placed& one : placed) {
      if (one.kind == Kind::kFolder && !one.original.empty()) folders.insert(one.path);
    }
    const auto branch_of = [&](fs::path folder) {
      while (folder.has_parent_path() && folder.parent_path().filename() != ".." &&
             folders.contains(folder.parent_path()))
        folder = folder.parent_path();
      return folder;
    };
    for (const auto& one : last_.end.altered.inputs)
      altered.insert(branch_of(fs::path(one.path).parent_path()));
    for (const Placed& folder : placed) {
      carry_new_files(folder.path, !folders.contains(folder.path)             ? Place::kOwn
                                   : altered.contains(branch_of(folder.path)) ? Place::kAltered
                                                                              : Place::kResults);
    }
  }

 private:
  // kOwn is the work directory's top or a template, whose new files are not collected.
  enum class Place : uint8_t { kKept, kResults, kAltered, kOwn };

  void carry_new_files(const fs::path& folder, Place place) {
    if (!has_folder(work_dir_, folder) || !has_folder(last_.work_dir, folder)) return;
    const bool is_a_top = folder.empty() || is_same_file(work_dir_ / folder, start_.earlier.tree);
    for (const fs::path& made : list_folder(last_.work_dir / folder)) {
      const fs::path path = folder / made.filename();
      // A link to the original has since been put in the place of a removed input.
      const bool was_removed = last_.end.altered.find(path) == LeftInputs::kAbsent;
      if (!was_removed && !(is_a_top && is_quorras(made.filename())) &&
          type_of(work_dir_ / path) == fs::file_type::not_found)
        carry(path, place, true);
    }
  }

  // Each file that the last job made is either given to this one, or must be made by it again.
  void carry(const fs::path& path, Place place, bool is_in_an_input) {
    const fs::path from = last_.work_dir / path;
    if (path.filename() == "__pycache__") return;
    const fs::file_type type = type_of(from);
    // The last job's dead ends are still there if a power cut took the collector's record of them.
    if (type == fs::file_type::symlink && dead_ends_.contains(path)) return;
    // `quorra feed` would take an earlier job's output for a trial's.
    const bool is_fed = hints_.feed(path);
    if (type == fs::file_type::directory) {
      const std::vector<fs::path> inner = list_folder(from);
      for (const fs::path& one : inner) carry(path / one.filename(), place, false);
      if (!inner.empty()) return;
    }
    if (type == fs::file_type::not_found || start_.earlier.find(path)) return;
    const bool is_file = type == fs::file_type::regular;
    // A preparation may fail if it finds its folders or links there already.
    const bool is_withheld = place == Place::kOwn
                                 ? !is_file || !is_output_at_the_top(path)
                                 : is_in_an_input && !is_file && type != fs::file_type::directory;
    if (place == Place::kKept) {
      if (!is_fed && !give_with_own_tree(path)) give(path, type);
    } else if (is_prepared(from) && (is_withheld || place == Place::kAltered)) {
      may_be_a_log(path, is_withheld)
          ? start_.earlier.add_series(path)
          : start_.earlier.add(
                path, is_withheld ? LeftInputs::kAnything : last_.end.altered.digest_of(from));
    } else if (is_withheld || is_fed) {
      if (last_.has_saved && !is_litter(path)) start_.earlier.add_series(path);
    } else if (place == Place::kOwn) {
      start_.kept.add(path, LeftInputs::kAnything);
      if (!give_with_own_tree(path)) give(path, type);
    } else {
      give(path, type);
    }
  }

  // Whether some job made it after it had attached.
  bool is_output_at_the_top(const fs::path& path) const {
    return !path.has_parent_path() &&
           (before_.kept.find(path) || (attached_ && !attached_->names.contains(path)));
  }

  // A link or a text that spells the last job's tree would lead this job to a tree without inputs.
  // Returns false, and gives nothing, if the file is no such thing.
  bool give_with_own_tree(const fs::path& path) const {
    const fs::path from = last_.work_dir / path, to = work_dir_ / path;
    const bool is_a_link = type_of(from) == fs::file_type::symlink;
    const auto is_text = [](const std::string& bytes) { return bytes.find('\0') == bytes.npos; };
    if (!is_a_link && (type_of(from) != fs::file_type::regular || may_be_a_log(path, false) ||
                       fs::file_size(reach(from)) > kLongestDeck || !is_text(start_of(from, 4096))))
      return false;
    std::string text = is_a_link ? fs::read_symlink(reach_name(from)).native()
                                 : start_of(from, fs::file_size(reach(from)));
    const std::string old = last_.end.altered.tree + '/', own = start_.earlier.tree + '/';
    if (text.find(old) == text.npos || !is_text(text)) return false;
    for (size_t at = 0; (at = text.find(old, at)) != text.npos; at += own.size())
      text.replace(at, old.size(), own);
    if (type_of(to.parent_path()) == fs::file_type::not_found)
      give(path.parent_path(), fs::file_type::directory);
    if (is_a_link) {
      fs::create_symlink(text, reach_name(to));
    } else {
      replace_file(to, text);
      fs::permissions(reach(to), fs::status(reach(from)).permissions());
      fs::last_write_time(reach(to), fs::last_write_time(reach(from)));
    }
    return true;
  }

  bool is_prepared(const fs::path& path) const {
    struct stat status {};
    return before_.is_first && attached_ && ::lstat(reach(path).c_str(), &status) == 0 &&
           status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec < attached_->time_ns;
  }

  void give(const fs::path& path, fs::file_type type) const {
    const fs::path from = last_.work_dir / path, to = work_dir_ / path;
    if (type_of(to.parent_path()) == fs::file_type::not_found)
      give(path.parent_path(), fs::file_type::directory);
    if (type == fs::file_type::directory) {
      fs::create_directory(reach(to), reach(from));
    } else if (type == fs::file_type::symlink) {
      fs::copy_symlink(reach(from), reach(to));
    } else if (type == fs::file_type::regular && is_packed(path)) {
      copy_input(from, to);  // gunzip would pass over a hard link
    } else if (::link(reach(from).c_str(), reach(to).c_str()) != 0 &&
               type == fs::file_type::regular) {
      copy_input(from, to);  // older BeeGFS links only within a folder
    }
  }

  const fs::path work_dir_;
  const LastJob& last_;
  const Hints& hints_;
  JobStart& start_;
  const JobStart before_;  // these three are of the last job
  std::set<fs::path> dead_ends_;
  std::optional<study::Attachment> attached_;
};

}  // namespace

uint32_t last_job_before(const fs::path& work_dir) {
  uint32_t attempt = std::stoul(work_dir.filename());
  while (--attempt > 0) {
    const fs::path earlier = work_dir.parent_path() / std::to_string(attempt);
    if (is_there(earlier / kLogName) || is_there(note_of_job(earlier, study::kAttachedNote))) break;
  }
  return attempt;
}

int64_t beginning_of_run(const fs::path& work_dir) {
  const auto start = read_note<JobStart>(work_dir, kStartNote);
  if (start && !start->is_first)
    return beginning_of_run(work_dir.parent_path() / std::to_string(last_job_before(work_dir)));
  const auto note = study::FileState::of(note_of_job(work_dir, kStartNote));
  return note ? note->written_ns : 0;
}

std::optional<JobEnd> end_of_job(const fs::path& work_dir) {
  if (auto noted = read_note<JobEnd>(work_dir, kEndNote)) return noted;
  const auto start = read_note<JobStart>(work_dir, kStartNote);
  if (!start || !is_there(work_dir)) return std::nullopt;
  const LeftInputs& others = start->others;
  JobEnd end = {{others.tree}};
  const auto compare = [&](const std::string& path, uint64_t given) {
    const uint64_t digest = others.digest_of(work_dir / path);
    if (digest != given &&
        (start->kept.find(path) ||
         !is_emptied_by_a_cut(work_dir / path, note_of_job(work_dir, kStartNote))))
      end.altered.add(path, digest);
  };
  for (const Placed& copy : start->copies) {
    if (copy.kind == Kind::kFile && study::FileState::of(work_dir / copy.path) != copy.state)
      compare(copy.path, others.digest_of(copy.original));
  }
  for (const auto& [path, given] : others.inputs) compare(path, given);
  if (start->is_checked) end.unlike = start->earlier.first_unlike(work_dir);
  replace_file(note_of_job(work_dir, kEndNote), text_of(encode(end)));
  return end;
}

void begin_job(const fs::path& work_dir, const fs::path& tree, const std::vector<Placed>& placed,
               const std::optional<LastJob>& last, ContinuedInputs rule, const Hints& hints) {
  JobStart start = {.others = {tree},
                    .earlier = {tree},
                    .is_first = !last,
                    .is_checked = rule == ContinuedInputs::kChecked};
  std::vector<Placed> folders;
  for (const Placed& one : from_the_work_dir(work_dir, tree, placed)) {
    if (one.kind == Kind::kFile || one.kind == Kind::kDeadEnd) start.copies.push_back(one);
    if (one.kind == Kind::kFile || one.kind == Kind::kDeadEnd || one.path.ends_with(study::kCanary))
      continue;
    start.others.add(one.path, start.others.digest_of(work_dir / one.path));
    if (type_of(work_dir / one.path) == fs::file_type::directory) folders.push_back(one);
  }
  if (last) {
    Carrier carrier(work_dir, *last, hints, start);
    rule == ContinuedInputs::kKept ? carrier.keep_all(folders) : carrier.carry_results(folders);
  }
  for (const char* stale : {kEndNote, study::kAttachedNote, study::kUnlikeNote})
    remove_file(note_of_job(work_dir, stale));
  replace_file(note_of_job(work_dir, kStartNote), text_of(encode(start)));
  replace_file(note_of_job(work_dir, study::kExpectedNote),
               text_of(encode(start.is_checked ? start.earlier : LeftInputs())));
}

}  // namespace quorra::launcher
