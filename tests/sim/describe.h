#pragma once

#include <string>

#include "wire/message.h"

// Text for traces and failures.
namespace larch::sim {

std::string describe(const wire::Message& message);
std::string describe(const Command& command);
std::string describe(const Read& read);
std::string describe(const Result& result);

}  // namespace larch::sim
