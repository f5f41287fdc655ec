// A work directory's path has the project's path twice, if the study's directory lies in the
// project. Many solvers have room for only 80 or 132 characters. So the folders far above the
// project may have a short name in the tree, and their true names are then links to that.
#pragma once

#include "launcher/files/tree_plan.h"

namespace quorra::launcher {

constexpr char kShortName[] = "_";

class ShortNames {
 public:
  ShortNames(const TreePlan& plan, const std::filesystem::path& top);

  // The same spot, with the short names.
  std::string of(const std::string& spot) const;
  // The spot of each link, with the short names, and the folder whose name it has.
  const std::map<std::string, std::string>& links() const { return links_; }

 private:
  std::map<std::string, std::string, std::greater<>> folders_;  // the deepest first
  std::map<std::string, std::string> links_;
};

}  // namespace quorra::launcher
