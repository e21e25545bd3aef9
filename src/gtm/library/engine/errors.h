#pragma once

#include <fmt/core.h>

#include <array>
#include <cstdint>

#include "gtm/library/engine/engine.h"
#include "tree/status.h"

namespace larch::gtm {

// Programs rely on these numbers, so every release has the same.
inline constexpr int kRestartCode = 150'376'098;
inline constexpr int kInterruptCode = 150'379'866;
inline constexpr int kRepeatedInterruptCode = 150'380'274;
inline constexpr int kTimeoutCode = 150'384'408;
// CTRAP, CTRLC, CTRLY, TERMWRITE, TPTIMEOUT and TERMHANGUP.
inline constexpr std::array kEventCodes{150'372'498, 150'372'506, 150'372'514,
                                        150'375'922, 150'377'322, 150'384'594};
constexpr int without_severity(int code) { return code & ~7; }

// One of the engine's own errors, which it would raise on a local file.
class EngineError : public Error {
 public:
  // The engine takes this one for an order to restart the transaction.
  static EngineError restart() { return {kRestartCode, ""}; }
  static EngineError old_lock(const Engine& engine) {
    return {150'376'074, text(engine, "TPLOCK, Cannot release LOCK(s) held prior to current TSTART")};
  }
  static EngineError too_large(const Engine& engine, std::string_view cause) {
    return {150'376'146, text(engine, fmt::format("TRANS2BIG, {}", cause))};
  }

  uint32_t code() const { return code_; }

 private:
  EngineError(uint32_t code, const std::string& message) : Error(Status::invalid, message), code_(code) {}
  static std::string text(const Engine& engine, std::string_view rest) {
    return fmt::format("%{}-E-{}", engine.is_yottadb() ? "YDB" : "GTM", rest);
  }

  uint32_t code_;
};

}  // namespace larch::gtm
