#include "launcher/files/tree.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <regex>

#include "launcher/files/command_inputs.h"
#include "launcher/files/safe_moves.h"
#include "launcher/files/short_names.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;
using Depth = TreePlan::Depth;
using Fate = TreePlan::Fate;
using Need = TreePlan::Need;
using Node = TreePlan::Node;

constexpr uint64_t kLargestUnusedTable = 256 << 10;
constexpr uint64_t kAlwaysCopiedBytes = 64 << 10;
// Of files that may be any other work of the user's: for one attempt. Others share a room.
constexpr uint64_t kLargestUnwanted = 1 << 20, kUnwantedBytes = 8 << 20;

uint64_t in_whole_blocks(uint64_t size) { return (size + 4095) / 4096 * 4096; }

// A spot is where something is in the tree, as an absolute path, with every folder's true name.
class Maker {
 public:
  Maker(const TreePlan& plan, const TreeSite& site) : plan_(plan), site_(site) {}

  Tree make(const Templates& templates, const study::Placeholders& values, RoomForCopies& room,
            TreeStock& stock) {
    large_room_ = room.for_the_unwanted() / std::max<size_t>(1, site_.at_once);
    lay_out();
    room.check(wanted_, small_bytes_);
    Shape shape;
    for (const auto& [spot, piece] : pieces_) shape.push_back(piece);
    // Runs that have sent their last step, or are being collected, hold trees too.
    const size_t most_trees = std::min(site_.runs, (room.is_scarce() ? 1 : 2) * site_.at_once);
    if (site_.kept) {
      std::set<std::string> unapproved = {site_.table};
      for (const auto& [path, change] : site_.changes) unapproved.insert(path);
      left_ = site_.kept->make_way(tree_.placed, unapproved);
      note_dead_ends(stock.complete(site_.top, std::move(shape), left_));
    } else {
      stock.give(site_.top, std::move(shape), most_trees,
                 [this](const ShapedTree& given) { note_dead_ends(given); });
    }
    for (const auto& [spot, node] : own_files_) {
      if (node->fate == Fate::kTemplate) {
        const fs::path draft = site_.top / ".quorra-draft";
        templates.write(*node->filled_from, is_left(spot) ? draft : at(spot), values);
        if (is_left(spot)) site_.kept->refill(short_.of(spot), draft);
      } else if (!is_left(spot) && ::mkfifo(reach(at(spot)).c_str(), 0600) != 0) {
        throw FileError("create", at(spot), errno);
      }
    }
    if (!table_.empty() && !is_left(table_))
      study::write_for_a_job(at(table_), site_.table_bytes.view());
    if (short_.of(home_) != home_) study::write_for_a_job(site_.top / kNoteOfHome, home_.native());
    for (const auto& [placed, spot] : copies_) {
      if (!is_left(spot)) note_copy(tree_.placed[placed], spot);
    }
    if (site_.kept) watch_earlier_copies();
    return std::move(tree_);
  }

 private:
  using Type = Piece::Type;

  fs::path at(const std::string& spot) const { return site_.top.native() + short_.of(spot); }
  std::string from_work_dir(const fs::path& spot) const { return spot.lexically_relative(home_); }
  bool is_left(const std::string& spot) const { return left_.contains(short_.of(spot)); }
  bool has_door() const { return !site_.is_guarded; }  // a stranger might lead its path elsewhere
  bool is_private(const Node& node) const {
    return site_.is_open_to_a_group && node.need < Need::kNamed;
  }

  void lay_out() {
    for (const auto& [path, node] : plan_.nodes()) {
      if (is_within(home_, path)) place(path, path, node);
    }
    for (const auto& [name, folder] : short_.links()) {
      pieces_[name] = {name, Type::kLink, kShortName};
      tree_.placed.push_back({site_.side.native() + name, folder, Placed::Kind::kLink});
    }
    for (const auto& [path, node] : plan_.nodes()) {
      const auto is_its_name = [&](const auto& one) { return one.second == path; };
      if (is_within(home_, path) || std::ranges::any_of(plan_.moved(), is_its_name) ||
          std::ranges::any_of(plan_.twins(), is_its_name) || place_twins(path, node))
        continue;
      const std::string spot = plan_.spot_of(path);
      place(path, spot, node);
      if (!plan_.moved().contains(path) ||
          plan_.spot_of(fs::path(path).parent_path()) != fs::path(path).parent_path())
        continue;
      if (plan_.is_untried_second_name(path)) {
        place_dead_end(path, path, {.mode = node.mode, .text = path});
      } else {
        place(path, path, {.fate = Fate::kLink, .is_second_name = true, .text = path});
      }
    }
    lead_back_from_opened_places();
    watch_folders();
  }

  bool place_twins(const std::string& path, const Node& node) {
    for (const auto& [real, name] : plan_.twins()) {
      if (!is_within(path, real)) continue;
      if (path == real) tree_.uncopied.twins.push_back({from_work_dir(real), from_work_dir(name)});
      for (const std::string& spot : {path, name + path.substr(real.size())})
        place(path, spot, node);
      return true;
    }
    return false;
  }

  void add(Piece piece) {
    piece.spot = short_.of(piece.spot);
    pieces_[piece.spot] = piece;
  }

  void record(const std::string& spot, const std::string& original, Placed::Kind kind) {
    const size_t start = std::min(spot.size(), (home_ / "").native().size());
    const std::string path = is_within(spot, home_) ? spot.substr(start)
                             : spot == "/"          ? site_.side.native()
                                                    : site_.side.native() + short_.of(spot);
    tree_.placed.push_back({path, original, kind});
  }

  void place(const std::string& path, const std::string& spot, const Node& node) {
    if (node.fate == Fate::kDeadEnd) return place_dead_end(path, spot, node);
    if (node.fate == Fate::kFile || (node.fate == Fate::kTemplate && path == site_.table))
      return place_file(path, spot, node);
    if (node.fate == Fate::kFolder) return place_folder(path, spot, node);
    if (node.fate == Fate::kTemplate || node.fate == Fate::kPipe) {
      own_files_.emplace_back(spot, &node);
      if (const Templates::File* const file = node.filled_from; file && file->has_bytes()) {
        small_bytes_ += in_whole_blocks(
            file->bytes ? file->bytes->size()
                        : study::FileState::of(file->real).value_or(study::FileState()).size);
      }
      const bool is_pipe = node.fate == Fate::kPipe;
      return record(spot, "", is_pipe ? Placed::Kind::kPipe : Placed::Kind::kTemplate);
    }
    fs::path target = node.text;
    if (node.fate == Fate::kLink && (target.is_absolute() || spot != path)) {
      const fs::path whole = (fs::path(path).parent_path() / target).lexically_normal();
      // An absolute one stays so, since the run may copy it to another folder.
      target =
          target.is_absolute() && !site_.is_guarded
              ? at(plan_.spot_of(whole))
              : fs::path(plan_.spot_of(whole)).lexically_relative(fs::path(spot).parent_path());
    }
    // The job's find knows it by this ending, and follows it.
    if (node.is_second_name && plan_.nodes().at(node.text).fate == Fate::kFolder) target /= ".";
    add({spot, Type::kLink, target});
    record(spot, node.fate == Fate::kShared || node.is_second_name ? node.text : path,
           Placed::Kind::kLink);
  }

  void place_folder(const std::string& path, const std::string& spot, const Node& node) {
    const bool is_template = node.depth == Depth::kTemplate, is_way = is_within(home_, path);
    const mode_t mode = is_way        ? 0777
                        : is_template ? 0755
                                      : (node.mode & (is_private(node) ? 0 : 0755)) | 0700;
    add({.spot = spot, .mode = mode, .is_own = is_template && !is_way});
    if (node.depth == Depth::kWay) watched_[spot] = fs::path(path) / ".";
    if (path == home_ && (is_template || node.need < Need::kNamed)) {
      const bool spares = site_.spares_the_top && !is_template;
      return record(spot, path, spares ? Placed::Kind::kSparedTop : Placed::Kind::kTop);
    }
    record(spot, is_template ? "" : path,
           is_template ? Placed::Kind::kTemplate : Placed::Kind::kFolder);
  }

  // The members of a series are names of one link, so that there is only one to check.
  void place_dead_end(const fs::path& path, const fs::path& spot, const Node& node) {
    using Kind = study::DeadEnd::Kind;
    const std::string& stands_for = node.text;
    record(spot, path, Placed::Kind::kDeadEnd);
    with_dead_ends_[spot.parent_path()] = path.parent_path();
    const bool is_alike = node.is_one_of_a_series(path);
    if (is_alike && series_.contains(stands_for)) {
      const auto& [first, its_dead_end] = series_.at(stands_for);
      aliases_.emplace_back(spot, its_dead_end);
      return add({spot, Type::kAlias, short_.of(first)});
    }
    std::vector<study::DeadEnd>& made = tree_.uncopied.dead_ends;
    if (is_alike) series_[stands_for] = {spot, made.size()};
    const bool is_inside = is_within(spot, home_);
    const bool may_be_a_trials = is_within(path, home_) && S_ISREG(node.mode);
    study::DeadEnd dead_end = {.path = from_work_dir(spot),
                               .original = stands_for,
                               .kind = stands_for != path ? Kind::kSeries
                                       : may_be_a_trials  ? Kind::kData
                                                          : Kind::kPlace,
                               .is_likely_tried = plan_.is_likely_tried(path)};
    const fs::path name = fs::path(short_.of(spot)).relative_path();
    if (!site_.tripwires.empty()) dead_end.tripwire = site_.tripwires / name;
    add({spot, Type::kDeadEnd,
         has_door()                ? name.native()
         : site_.tripwires.empty() ? study::kNowhere
                                   : dead_end.tripwire});
    // A small file that is likely to be read is copied at the run's finish instead.
    dead_end.is_behind_the_door = has_door() && !is_alike && !is_inside &&
                                  (plan_.is_folder(path) || !dead_end.is_likely_tried);
    if (dead_end.is_behind_the_door) {
      add_folders_behind_the_door(plan_.is_folder(path) ? name : name.parent_path());
    } else if (has_door() && is_alike && !is_inside) {
      add_folders_behind_the_door(name.parent_path());
      pieces_[opened_ / name] = {opened_ / name, Type::kLink, study::kNowhere};
    }
    made.push_back(std::move(dead_end));
  }

  void add_folders_behind_the_door(fs::path folder) {
    pieces_.try_emplace(opened_, Piece{.spot = opened_, .mode = 0700});
    for (; !folder.empty(); folder = folder.parent_path())
      pieces_.try_emplace(opened_ / folder, Piece{.spot = opened_ / folder, .mode = 0700});
  }

  // So that ../results/../project is the work directory, as it is by hand.
  void lead_back_from_opened_places() {
    std::vector<Piece> links;
    for (const auto& [spot, piece] : pieces_) {
      const fs::path there = opened_.native() + spot;
      if (spot != "/" && piece.type != Type::kDeadEnd && piece.type != Type::kAlias &&
          !is_within(spot, opened_) && pieces_.contains(there.parent_path()))
        links.push_back(
            {there, Type::kLink, fs::path(spot).lexically_relative(there.parent_path())});
    }
    for (const Piece& link : links) pieces_.try_emplace(link.spot, link);
  }

  void place_file(const std::string& path, const std::string& spot, const Node& node) {
    if (spot.ends_with(".py")) with_modules_.insert(fs::path(spot).parent_path());
    const auto change = site_.changes.find(path);
    const uint64_t size = node.state.size;
    if (path == site_.table) {
      // Most solvers are given their row, and never open the table.
      if (size > kLargestUnusedTable && node.need < Need::kTried &&
          (!node.is_used || site_.shares_table))
        return place_dead_end(path, spot, {.mode = node.mode, .text = path});
      table_ = spot;
    } else if (change != site_.changes.end() && change->second == Change::kAdded) {
      return place_dead_end(path, spot, {.mode = node.mode, .text = path});
    } else if (size > kAlwaysCopiedBytes && node.need < Need::kTried && !node.is_used) {
      uint64_t& room = size <= std::min(kLargestUnwanted, small_room_) ? small_room_ : large_room_;
      if (size > room) return place_dead_end(path, spot, {.mode = node.mode, .text = path});
      room -= size;
    } else if (size > kAlwaysCopiedBytes && node.need != Need::kForThisRun) {
      wanted_.push_back(path);
    }
    if (size <= kAlwaysCopiedBytes) small_bytes_ += in_whole_blocks(size);
    record(spot, path, Placed::Kind::kFile);
    copies_.emplace_back(tree_.placed.size() - 1, spot);
    if (path == site_.table) return;
    add({spot, Type::kCopy, path, node.mode, node.state, false, is_private(node),
         node.need == Need::kForThisRun, node.inode});
  }

  // Python lists the folders of its modules, so these and those above have a canary instead.
  void watch_folders() {
    for (const auto& [spot, original] : with_dead_ends_) {
      if (spot == "/") continue;
      if (is_within(spot, home_) && spot != home_ && !with_modules_.contains(spot)) {
        watched_[spot] = original;
        continue;
      }
      const fs::path canary = fs::path(spot) / study::kCanary;
      add({.spot = canary, .mode = 0700});
      record(canary, "", Placed::Kind::kFolder);
      watched_[canary] = original;
    }
    watched_["/"] = study::kWalkedFromOutside;
    for (const auto& [spot, original] : watched_) pieces_.at(short_.of(spot)).is_watched = true;
    record(bait_, "", Placed::Kind::kDeadEnd);
    add({bait_, Type::kDeadEnd, study::kNowhere});
  }

  void note_dead_ends(const ShapedTree& given) {
    study::UncopiedInputs& note = tree_.uncopied;
    for (const auto& [spot, first] : aliases_) {
      if (!given.is_apart(pieces_.at(short_.of(spot)))) continue;
      note.dead_ends.push_back(study::DeadEnd(note.dead_ends[first]));
      note.dead_ends.back().path = from_work_dir(spot);
    }
    note.dead_ends.push_back(
        {from_work_dir(bait_), study::kWalkedFromOutside, study::DeadEnd::Kind::kSeries});
    for (const auto& [spot, original] : watched_)
      note.dead_ends.push_back({from_work_dir(spot), original, study::DeadEnd::Kind::kFolder});
    std::erase_if(note.dead_ends, [&](const study::DeadEnd& one) {
      if (left_.empty()) return false;
      std::string spot = (home_ / one.path).lexically_normal();
      if (spot.size() > 1 && spot.ends_with('/')) spot.pop_back();
      return is_left(spot) && !left_.at(short_.of(spot));
    });
    note.may_search = plan_.hints().searches;
    if (!has_door()) return;
    note.door = given.door();
    note.opened_places = site_.top / kOpenedPlaces;
    if (!site_.tripwires.empty()) fs::create_symlink(site_.tripwires, reach_name(note.door));
  }

  void note_copy(Placed& copy, const std::string& spot) {
    const std::optional<study::FileState> state = study::FileState::of(at(spot));
    copy.state = state.value_or(copy.state);
    if (!state || spot == table_ || !site_.changes.contains(copy.original)) return;
    // Or else Python would read only its compiled form.
    if (copy.original.ends_with(".py"))
      fs::last_write_time(reach(at(spot)),
                          fs::last_write_time(reach(at(spot))) - std::chrono::seconds(2));
    tree_.uncopied.dead_ends.push_back(
        {from_work_dir(spot), copy.original, study::DeadEnd::Kind::kEdited});
    tree_.uncopied.dead_ends.back().watch(at(home_));
  }

  // A later job may be the first to open one, unless the model has come to have those bytes.
  void watch_earlier_copies() {
    std::vector<study::DeadEnd>& watched = tree_.uncopied.dead_ends;
    for (const study::DeadEnd& one : site_.kept->edited()) {
      const fs::path copy = at(home_) / one.path;
      if (std::ranges::count(watched, one.path, &study::DeadEnd::path) > 0 || !is_taken(copy) ||
          (!site_.changes.contains(one.original) && have_same_bytes(copy, one.original)))
        continue;
      watched.emplace_back(one).watch(at(home_));
    }
  }

  const TreePlan& plan_;
  const TreeSite& site_;
  const fs::path& home_ = plan_.home();
  const ShortNames short_{plan_, site_.top};
  const fs::path opened_ = fs::path("/") / kOpenedPlaces;
  const std::string bait_ = fs::path("/") / study::kCanary;
  uint64_t small_room_ = kUnwantedBytes;
  uint64_t large_room_ = 0;
  uint64_t small_bytes_ = 0;  // of all else than `wanted_` that is surely copied
  Tree tree_;
  std::map<std::string, Piece> pieces_;  // by their spots, with short names
  std::vector<std::string> wanted_;
  std::vector<std::pair<std::string, const Node*>> own_files_;
  std::vector<std::pair<size_t, std::string>> copies_;   // each one's place in `placed`, and spot
  std::vector<std::pair<std::string, size_t>> aliases_;  // each one's spot, and dead end
  std::map<std::string, std::pair<std::string, size_t>> series_;  // likewise, of each one's first
  std::map<std::string, bool> left_;                              // see KeptTree::make_way()
  std::string table_;
  std::set<std::string> with_modules_;
  std::map<std::string, std::string> with_dead_ends_, watched_;
};

}  // namespace

bool runs_no_programs(const fs::path& folder) {
  struct statvfs disk {};
  return ::statvfs(reach(folder).c_str(), &disk) == 0 && (disk.f_flag & ST_NOEXEC);
}

// A script that cannot start its helper may go on without it, so no run is tried.
void refuse_programs(const TreePlan& plan, const std::vector<std::string>& command,
                     const fs::path& study_dir) {
  static const std::regex kInterpreter(R"(python[\d.]*|(ba|da|z|k)?sh|perl|Rscript|julia|node)");
  std::set<fs::path> interpreted;
  const auto words = words_in(fmt::to_string(fmt::join(command, " ")));
  for (size_t at = 1, last = 0; at < words.size(); ++at) {
    if (words[at].starts_with('-') && words[at] != "-c") continue;
    if (std::regex_match(fs::path(words[std::exchange(last, at)]).filename().native(),
                         kInterpreter))
      interpreted.insert(fs::path(words[at]).filename());
  }
  for (const auto& [path, node] : plan.nodes()) {
    if (!node.is_used || interpreted.contains(fs::path(path).filename()) || !is_executable(path))
      continue;
    if (const std::string start = start_of(path, 4); start != "\177ELF" && !start.starts_with("#!"))
      continue;
    throw UserError(fmt::format(
        "each run gets its own copy of {}, which could not be run, because {} is on a file system "
        "that is mounted noexec.\n  Use a --dir elsewhere. Or start the program by its path from "
        "{{home}}/, if the runs write nothing beside it. If it is only read, as by an interpreter, "
        "give it chmod -x",
        path, study_dir.string()));
  }
}

Tree make_tree(const TreePlan& plan, const TreeSite& site, const Templates& templates,
               const study::Placeholders& values, RoomForCopies& room, TreeStock& stock) {
  return Maker(plan, site).make(templates, values, room, stock);
}

}  // namespace quorra::launcher
