#pragma once

#include <hdf5.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <stdexcept>
#include <utility>

namespace quorra::api {

// After a failed write, HDF5 prints its call stack, and then crashes while tidying up at exit.
// Call this on each thread before its first use, which includes using NetCDF.
inline void calm_hdf5() {
  H5dont_atexit();
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
}

// HDF5 locks each file that it opens, and fails if anyone who can read it has done so first. No
// lock is needed, since a file never changes once it has its name. NetCDF offers no other switch.
// And NetCDF would read settings from the current folder, where a stranger may have left a pipe.
inline void guard_against_strangers() {
  ::setenv("HDF5_USE_FILE_LOCKING", "FALSE", 1);
  ::setenv("NCRCENV_IGNORE", "1", 1);
}

// An HDF5 object, open for as long as this lives.
class Handle {
 public:
  Handle(hid_t id) : id_(check(id)) {}
  Handle(const Handle&) = delete;
  ~Handle() {
    if (id_ >= 0) H5Idec_ref(id_);
  }

  static hid_t check(hid_t result) {
    if (result < 0) throw std::runtime_error(errno ? std::strerror(errno) : "HDF5 failed");
    return result;
  }
  operator hid_t() const { return id_; }
  hid_t release() { return std::exchange(id_, -1); }

 private:
  hid_t id_;
};

}  // namespace quorra::api
