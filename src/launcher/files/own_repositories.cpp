#include "launcher/files/own_repositories.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

// $1 is the new repository, and $2 the user's checkout. A copy would make git trust a stranger's
// settings, so there is none of a repository that git refuses. A clone would lack the index.
constexpr char kCopy[] = R"sh(set -e; cd -P "$1"; export LC_ALL=C
dir=$(git -C "$2" rev-parse --absolute-git-dir) && [ -z "$(git -C "$2" rev-parse --show-cdup)" ] ||
  exit 0
common=$(cd "$2" && cd "$(git rev-parse --git-common-dir)" && pwd)
mkdir -p objects/info info
printf '%s\n' "$common/objects" >objects/info/alternates
for name in config info packed-refs refs reftable shallow; do
  [ ! -e "$common/$name" ] || cp -RL "$common/$name" .
done
for file in "$dir/HEAD" "$dir/index" "$dir"/sharedindex.*; do [ ! -e "$file" ] || cp "$file" .; done
for name in annex hooks lfs; do [ ! -e "$common/$name" ] || ln -s "$common/$name" .; done
printf '\n%s' solver.log '.quorra-*' '.uncopied-inputs-*' '.attempt-*' .attaches-late \
  quorra-nodes quorra-rank.sh >>info/exclude
cat unlisted >>info/exclude
[ ! -f "$2/.gitignore" ] || cat "$2/.gitignore" >>info/exclude
GIT_INDEX_FILE=$1/index git -C "$2" -c core.splitIndex=false diff --name-only -z >>compared
export GIT_DIR=. GIT_WORK_TREE=.
git config --unset core.worktree || :
git config core.bare false
git ls-files -z | grep -zvFx -f <(tr '\0' '\n' <compared) |
  git update-index -z --assume-unchanged --stdin
)sh";

// A template keeps its time if it had nothing to fill in.
bool is_plain_copy(const std::string& path, const TreePlan& plan, const TreeSite& site) {
  const TreePlan::Node& file = plan.nodes().at(path);
  const fs::path copy = site.top.native() + plan.spot_of(path);
  if (site.changes.contains(path) || path == site.table) return false;
  if (file.fate == TreePlan::Fate::kTemplate)
    return is_there(copy) && fs::last_write_time(reach(copy)) == file.filled_from->modified;
  return file.fate == TreePlan::Fate::kFile && !fs::is_symlink(reach_name(copy));
}

void copy_repository(const std::string& git, const fs::path& own, const TreePlan& plan,
                     const TreeSite& site) {
  const fs::path checkout = fs::path(git).parent_path();
  std::string copies;
  std::set<std::string> unlisted;  // since that would pass for a use of their dead ends
  for (const auto& [path, file] : plan.nodes()) {
    if (const fs::path parent = fs::path(path).parent_path();
        file.fate == TreePlan::Fate::kDeadEnd && is_within(parent, checkout) &&
        !is_within(plan.home(), parent))
      unlisted.insert('/' + parent.lexically_relative(checkout).native());
    if (is_within(path, checkout) && is_plain_copy(path, plan, site))
      copies += fs::path(path).lexically_relative(checkout).native() + '\0';
  }
  replace_hint(own / "compared", copies);
  replace_hint(own / "unlisted", fmt::format("\n{}\n", fmt::join(unlisted, "\n")));
  fs::permissions(reach(own), fs::perms::owner_all);
  const Descriptor held(open_file(own.c_str(), O_RDONLY | O_DIRECTORY));
  const std::string way = fmt::format("/proc/{}/fd/{}", ::getpid(), held.get());
  const ToolResult result = run_tool({"/bin/bash", "-pc", kCopy, "bash", way, checkout},
                                     own_environment(), std::chrono::minutes(1));
  if (!result.succeeded)
    throw StartRefused(fmt::format("{} could not be copied: {}", git, result.output), false);
}

}  // namespace

void give_own_repositories(const TreePlan& plan, const TreeSite& site) {
  size_t count = 0;
  for (const auto& [git, node] : plan.nodes()) {
    if (node.fate != TreePlan::Fate::kShared || !git.ends_with("/.git")) continue;
    const fs::path own = site.top / (kOwnRepositories + std::to_string(++count));
    if (!is_there(own / "HEAD")) copy_repository(git, own, plan, site);
    if (!is_there(own / "HEAD")) continue;
    const fs::path link = site.top.native() + plan.spot_of(git);
    // An earlier job of the run has had its own already, and may have replaced it.
    if (std::error_code gone; fs::read_symlink(reach_name(link), gone) != node.text) continue;
    fs::remove(reach_name(link));
    // An absolute one holds if the run copies its folder.
    fs::create_symlink(site.is_guarded ? own.lexically_relative(link.parent_path()) : own,
                       reach_name(link));
  }
}

}  // namespace quorra::launcher
