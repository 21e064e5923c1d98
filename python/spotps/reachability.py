"""Tells whether another thread can reach an object that a generator has yielded."""

from __future__ import annotations

import gc
import inspect
from types import CodeType, FrameType, FunctionType


def count_private_references(value: object, frame: FrameType | None) -> int:
    """Counts the variables of frame and its callers that hold value and that no closure or function
    can read. It may visit every object of the process."""
    variables = set()
    while frame is not None:
        namespace = frame.f_locals
        is_function = bool(frame.f_code.co_flags & inspect.CO_OPTIMIZED)
        for name in [name for name, held in list(namespace.items()) if held is value]:
            if is_function and name not in frame.f_code.co_cellvars + frame.f_code.co_freevars:
                variables.add((id(frame), name))
            elif namespace is frame.f_globals and not is_global_used_by_function(name, frame):
                variables.add((id(namespace), name))
        if is_function and isinstance(namespace, dict):
            # Before Python 3.13 the frame keeps this copy, which would delay a unit's destruction.
            for name in [name for name, held in namespace.items() if type(held) is type(value)]:
                del namespace[name]
        frame = frame.f_back
    return len(variables)


def is_global_used_by_function(name: str, module_frame: FrameType) -> bool:
    # An interactive session compiles each statement separately, so its frame lacks the functions.
    functions = [holder for holder in gc.get_referrers(module_frame.f_globals)
                 if isinstance(holder, FunctionType) and holder.__code__ is not module_frame.f_code]
    candidates = [*module_frame.f_code.co_consts, *(function.__code__ for function in functions)]
    return any(is_name_used(name, candidate) for candidate in candidates)


def is_name_used(name: str, code: object) -> bool:
    return isinstance(code, CodeType) and (
        name in code.co_names or any(is_name_used(name, nested) for nested in code.co_consts))
