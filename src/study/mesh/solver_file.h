// The readers of solvers' files are large libraries, which this program must not need. So that work
// is done in Python, by bindings/python/quorra/feed. Both functions throw UserError.
#pragma once

#include <memory>

#include "study/study.h"

namespace quorra::study {

// The command that calls main() of that module of the feed, with any words that are added to it.
std::vector<std::string> feed_command(const std::string& module);

// The mesh's file as VtuFile reads it: itself, or else the mesh in it that has so many cells, or
// nodes. Any thread may call it.
std::shared_ptr<const std::string> mesh_as_vtu(const MeshSpec& spec, uint64_t cells);

}  // namespace quorra::study
