#pragma once

namespace quorra::api {

// The name of an SQLite file system that opens a Draft's path as it is. SQLite's own would find the
// draft's name, and open that. It has no journals or locks, and leaves the sync to the Draft.
const char* draft_vfs();

}  // namespace quorra::api
