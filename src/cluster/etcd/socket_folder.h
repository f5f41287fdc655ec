#pragma once

#include <filesystem>
#include <string>

#include "platform/os/descriptor.h"

namespace quorra::cluster {

// A private folder for Unix sockets, which is removed with this object, whatever it holds. It is
// kept out of the study's directory if it can be: that may be unable to hold sockets, and programs
// that copy it would stumble on them.
class SocketFolder {
 public:
  // Takes the first of /tmp, /dev/shm and `last_resort` that will do. It also removes the folders
  // that killed processes have left there. Throws UserError.
  explicit SocketFolder(const std::filesystem::path& last_resort);
  // Likewise, only in /dev/shm.
  struct InMemory {};
  explicit SocketFolder(InMemory);
  SocketFolder(const SocketFolder&) = delete;
  ~SocketFolder();

  const std::filesystem::path& path() const { return path_; }
  // A path to this very folder, in this process and in a child before it executes its program.
  std::filesystem::path path_through_descriptor() const;
  // False if something has cleaned it away.
  bool intact() const;

  bool has(const std::string& name) const;
  void remove(const std::string& name) const;
  // Each gives a stream socket that never blocks, or nothing (see errno).
  Descriptor bind(const std::string& name) const;
  Descriptor connect(const std::string& name) const;

 private:
  bool settle_in(const std::filesystem::path& parent);

  std::filesystem::path path_;
  Descriptor folder_;
  Descriptor sign_of_life_;
};

}  // namespace quorra::cluster
