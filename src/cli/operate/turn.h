// Commands that create a study, or change its roster, take turns.
//
// A lock alone would not do, since it may be dropped, or local to each machine. So a command also
// shows its turn by an empty file in locks/, and waits for any other's to go. A dead machine cannot
// be told from a slow one, so it waits only so long. It then takes the other's file away, and the
// other can write nothing more until it has begun again.
#pragma once

#include <filesystem>
#include <functional>

namespace quorra::cli {

// Creates and checks the directory, waits for this command's turn, and calls `work`. If the turn is
// taken away, the next replace_file() or WriteGuard::check() abandons `work`, which is called again
// in a later turn. So it must be able to go on from any point, as after a crash. Throws UserError.
void take_turn(const std::filesystem::path& path, const std::function<void()>& work);

}  // namespace quorra::cli
