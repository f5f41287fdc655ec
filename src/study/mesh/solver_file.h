// The readers of solvers' files are large libraries, which this program must not need. So that work
// is done in Python, by bindings/python/quorra/feed. Both functions throw UserError.
#pragma once

#include <memory>

#include "study/mesh/mesh.h"
#include "study/study.h"

namespace quorra::study {

// The command that calls main() of that module of the feed, with any words that are added to it.
// Its Python is the first that has the `packages`, if any has.
std::vector<std::string> feed_command(const std::string& module,
                                      const std::vector<std::string>& packages);

// The Python packages that such files or patterns need, by their suffixes.
std::vector<std::string> packages_to_read(const std::vector<std::string>& files);

struct MeshFile {
  std::shared_ptr<const std::string> vtu;  // the file itself, or what the feed has made of it
  Mesh mesh;
};

// The mesh in the file that has so many cells, or nodes. Any thread may call it.
MeshFile read_mesh_file(const MeshSpec& spec, uint64_t cells);

}  // namespace quorra::study
