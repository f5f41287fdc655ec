#pragma once

#include "launcher/files/tree.h"

namespace quorra::launcher {

// Leads each `.git` of the user's in a tree to a repository of the attempt's own, which borrows the
// original's objects. There, a file of which the tree has no plain copy is as clean as the user's.
// Throws StartRefused, FileError or filesystem_error.
void give_own_repositories(const TreePlan& plan, const TreeSite& site);

}  // namespace quorra::launcher
