// Makes one attempt's tree from its plan: real folders, true copies of files, and dead ends.
#pragma once

#include "launcher/files/kept_tree.h"
#include "launcher/files/large_inputs.h"
#include "launcher/files/tree_plan.h"
#include "launcher/files/tree_stock.h"

namespace quorra::launcher {

struct TreeSite {
  std::filesystem::path top;
  std::filesystem::path side;       // the way to `top` that the collector knows
  std::filesystem::path tripwires;  // the folder that dead ends lead through, or nothing
  bool is_open_to_a_group = false;  // which then may read only what is named
  bool is_guarded = false;          // so the name of `top` may come to lead elsewhere
  bool spares_the_top = false;      // see Placed::Kind
  std::filesystem::path table;      // design.table, which has these bytes whatever the user's has
  SharedText table_bytes;
  bool shares_table = false;  // the run is given the path of the original
  Changes changes;           // an added file is a dead end, and to open an edited one is to try one
  KeptTree* kept = nullptr;  // if the run goes on in a tree that is there already
  size_t runs = 1;
  size_t at_once = 1;  // how many attempts the study runs
};

struct Tree {
  std::vector<Placed> placed;
  study::UncopiedInputs uncopied;
};

// Whether it is mounted noexec.
bool runs_no_programs(const std::filesystem::path& folder);
// For such a study's directory. Throws UserError if the attempt would have to run a copy.
void refuse_programs(const TreePlan& plan, const std::vector<std::string>& command,
                     const std::filesystem::path& study_dir);

// Throws as RoomForCopies and TreeStock do.
Tree make_tree(const TreePlan& plan, const TreeSite& site, const Templates& templates,
               const study::Placeholders& values, RoomForCopies& room, TreeStock& stock);

}  // namespace quorra::launcher
